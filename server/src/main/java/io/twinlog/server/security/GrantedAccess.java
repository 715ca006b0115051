package io.twinlog.server.security;

import io.twinlog.ports.Access;
import io.twinlog.ports.Caps;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.server.security.Rights.Level;
import java.util.List;
import java.util.Optional;

/** Holds a connection to its credential's rights. A program is judged by all its steps, on every branch. */
final class GrantedAccess implements Access {
    private final Credential credential;
    private final Rights rights;
    private final Caps caps;
    private final boolean runsCluster;
    private final Credentials issuer;

    /** @param rights the credential's own, unless a node acts for it */
    GrantedAccess(Credential credential, Rights rights, Caps caps, Credentials issuer) {
        this.rights = rights;
        this.credential = credential;
        this.runsCluster = rights.runsCluster();
        this.caps = caps;
        this.issuer = issuer;
    }

    Credential credential() {
        return credential;
    }

    Optional<Mandate> mandate() {
        return rights.mandate();
    }

    @Override
    public boolean actsForATenant() {
        return rights.mandate().isEmpty()
                && credential.rights().mandate().map(Mandate::tenant).isPresent();
    }

    @Override
    public String principal() {
        return credential.name();
    }

    @Override
    public Caps caps() {
        return caps;
    }

    @Override
    public boolean isAdmin() {
        return runsCluster;
    }

    @Override
    public boolean isRoot() {
        return principal().equals(Credential.ROOT);
    }

    @Override
    public boolean mayRead(String table) {
        return rights.allows(Level.READ, table);
    }

    @Override
    public boolean writesAnyTable() {
        return rights.writesAnyTable();
    }

    @Override
    public boolean isSealedByANode(byte[] content, String seal) {
        return issuer.isSealed(content, seal);
    }

    /** The node itself sees to it that a lease is used only by the name that it was granted to. */
    @Override
    public void check(Command command) {
        if (runsCluster || isForOwnKeyedRequests(command)) {
            return;
        }
        switch (command) {
            case Command.WithProgram _ -> throw new IllegalArgumentException("it is judged by its program");
            case Command.Watch watch -> require(Level.READ, watch.table());
            case Command.CreateTable create ->
                require(Level.ADMIN, create.definition().name());
            case Command.ChangeTable change -> require(Level.ADMIN, change.table());
            case Command.FinishDraft finish -> require(Level.ADMIN, finish.table());
            case Command.DropTable drop -> require(Level.ADMIN, drop.table());
            case Command.CreateIndex create -> require(Level.ADMIN, create.table());
            case Command.DropIndex drop -> require(Level.ADMIN, drop.table());
            case Command.ReadChanges read when read.isForBackup() -> requireBackup();
            case Command.ReadChanges read -> read.tables().forEach(table -> require(Level.READ, table));
            case Command.Admin admin when admin.action().startsWith("backup-") -> requireBackup();
            case Command.Admin admin when admin.action().equals(Mandate.QUESTION) -> {}
            case Command.Admin admin when OwnActivity.REPORTS.contains(admin.action()) -> {}
            case Command.Admin admin when admin.action().equals(OwnActivity.NOTE) -> requireRightToNote();
            case Command.Admin admin
            when admin.action().startsWith(Mandate.ACTION_PREFIX) -> {
                if (rights.mandate().isEmpty()) {
                    throw forbidden("manage or inspect");
                }
            }
            case Command.ReadSchema _, Command.ReadPastTables _ -> {}
            case Command.Site _ -> throw forbidden("admin:*");
            case Command.RenewLease _ -> {}
            case Command.EndLease _ -> {}
            case Command.GrantLease _ -> {
                if (!rights.writesAnyTable()) {
                    throw forbidden("write on any table, which a lease needs");
                }
            }
            case Command.Admin admin -> {
                if (!admin.action().equals("status")) {
                    throw forbidden("admin:*");
                }
            }
        }
    }

    @Override
    public void check(Program program) {
        int records = 0;
        for (Step step : runsCluster ? List.<Step>of() : program.allSteps()) {
            // A request has one record.
            if (step instanceof Step.OnTable onTable
                    && !(isOnOwnKeyedRequest(onTable) && (!onTable.writes() || ++records == 1))) {
                require(needsWrite(onTable) ? Level.WRITE : Level.READ, onTable.table());
            } else if (step instanceof Step.Note) {
                requireRightToNote();
            }
        }
    }

    private void requireRightToNote() {
        if (!rights.writesAnyTable()) {
            throw forbidden("write on any table, which a note for the audit trail needs");
        }
    }

    private boolean isForOwnKeyedRequests(Command command) {
        return rights.changesAnything()
                && switch (command) {
                    case Command.CreateTable(TableDefinition table) ->
                        table.equals(KeyedRequests.IN_MEMORY) || table.equals(KeyedRequests.ON_DISK);
                    case Command.Watch watch ->
                        KeyedRequests.isTable(watch.table())
                                && !watch.lastIsStart()
                                && watch.prefix().size() == 2
                                && watch.prefix().getLast().equals(Value.of(credential.name()));
                    default -> false;
                };
    }

    private boolean isOnOwnKeyedRequest(Step.OnTable step) {
        return step instanceof Step.Row row
                && KeyedRequests.isTable(row.table())
                && row.values().get(KeyedRequests.CALLER) == Expression.Context.CALLER
                && rights.changesAnything()
                && expiresIfMade(row)
                && (rights.writesAnyTable() || !row.values().containsValue(Expression.Context.RESULTS));
    }

    /** The engine bounds the time to live, and each column. */
    private static boolean expiresIfMade(Step.Row row) {
        return switch (row.operation()) {
            case PUT, INSERT, UPSERT -> row.values().containsKey(Table.TTL);
            case GET, GET_FOR_UPDATE, UPDATE, DELETE -> true;
        };
    }

    /** A step that takes a writer's lock needs a writer's right. */
    private static boolean needsWrite(Step.OnTable step) {
        return step.writes()
                || step instanceof Step.LockTable
                || (step instanceof Step.Row row && row.operation() == Step.RowOperation.GET_FOR_UPDATE);
    }

    private void require(Level level, String table) {
        if (!rights.allows(level, table)) {
            throw forbidden(level.label() + " on table " + Failure.quote(table));
        }
    }

    private void requireBackup() {
        if (!rights.takesBackups()) {
            throw forbidden("backup:* or admin:*");
        }
    }

    private Failure forbidden(String right) {
        return ErrorCode.FORBIDDEN.failure("the credential " + credential.name() + " lacks the right " + right);
    }

    @Override
    public void close() {
        issuer.forget(this);
    }
}
