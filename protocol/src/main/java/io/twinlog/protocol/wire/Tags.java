package io.twinlog.protocol.wire;

/** The first byte of each request, command, step, expression and condition. */
final class Tags {
    static final int HELLO = 1;
    static final int ATTACH = 2;
    static final int PREPARE = 3;
    static final int CALL = 4;
    static final int CONFIRM = 5;
    static final int PING = 6;
    static final int UNWATCH = 7;
    static final int SENT_AT = 8;
    static final int GOODBYE = 9;
    static final int RESULT_LIMIT = 10;

    static final int RUN = 1;
    static final int PART = 2;
    static final int READ = 3;
    static final int CREATE_TABLE = 4;
    static final int DROP_TABLE = 5;
    static final int CREATE_INDEX = 6;
    static final int DROP_INDEX = 7;
    static final int READ_SCHEMA = 8;
    static final int GRANT_LEASE = 9;
    static final int RENEW_LEASE = 10;
    static final int END_LEASE = 11;
    static final int WATCH = 12;
    static final int ADMIN = 13;
    static final int CHANGE_TABLE = 14;
    static final int READ_PAST_TABLES = 15;
    static final int READ_CHANGES = 16;
    static final int FINISH_DRAFT = 17;
    static final int READ_MANY_CHANGES = 18;
    static final int SITE = 24;
    static final int REPLAY_CHANGES = 25;
    static final int WATCH_STARTS_WITH = 20;

    static final int ROW_STEP = 1;
    static final int SCAN_STEP = 2;
    static final int DELETE_PREFIX_STEP = 3;
    static final int LOCK_TABLE_STEP = 4;
    static final int IF_STEP = 5;
    static final int ABORT_STEP = 6;
    static final int CHECK_STEP = 7;
    static final int COUNT_STEP = 8;
    static final int SELECTIVE_SCAN_STEP = 9;
    static final int SELECTIVE_COUNT_STEP = 10;
    static final int CHOSEN_COLUMNS_STEP = 11;
    static final int DELETE_STARTS_WITH_STEP = 12;
    static final int NOTE_STEP = 13;

    static final int LITERAL = 1;
    static final int ARGUMENT = 2;
    static final int COLUMN_OF = 3;
    static final int SUM = 4;
    static final int CONCAT = 5;
    static final int CONTEXT = 6;
    static final int COUNT_OF = 7;
    static final int ROW_COLUMN = 8;

    static final int FOUND = 1;
    static final int COMPARE = 2;
    static final int NOT = 3;
    static final int ALL = 4;
    static final int ANY = 5;

    private Tags() {}
}
