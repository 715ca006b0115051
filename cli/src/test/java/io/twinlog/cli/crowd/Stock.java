package io.twinlog.cli.crowd;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import java.util.Collections;
import java.util.stream.IntStream;

/** The tables and programs that the crowd's tests share. */
final class Stock {
    static final String MEMORY = "memory";
    static final String DISK = "disk";
    static final String FILLER = "filler";
    static final String MEBIBYTE = "x".repeat(1 << 20);

    /** With their keys, this many rows of a mebibyte are just within the limits of a request, a write and a result. */
    static final int MOST_ROWS = 15;

    private Stock() {}

    static void create(Twinlog db) {
        db.tables().create(plain(memoryTable(MEMORY)));
        db.tables().create(plain(memoryTable(FILLER)));
        db.tables().create(plain(diskTable(DISK)));
        db.run(puts(MEMORY, "read", MOST_ROWS).prepare(), copies(MOST_ROWS, MEBIBYTE));
        db.run(puts(DISK, "read", MOST_ROWS).prepare(), copies(MOST_ROWS, MEBIBYTE));
    }

    static TableBuilder plain(TableBuilder table) {
        return table.key("k", STRING).column("v", STRING);
    }

    /** Its definition takes about 2 KB, so a thousand nearly fill a schema. */
    static TableBuilder wide(String name) {
        TableBuilder table = memoryTable(name).key("k", STRING);
        IntStream.range(0, 200).forEach(column -> table.column("colum" + column, STRING));
        return table;
    }

    static void createWide(Twinlog db, int tables) {
        IntStream.range(0, tables).forEach(number -> db.tables().create(wide("wide" + number)));
    }

    /** Adds rows of 50 KB until the memory tables are full. Returns how many batches of a hundred they took. */
    static int fill(Twinlog db, String rows) {
        Arguments values = copies(100, "x".repeat(50_000));
        for (int batch = 0; ; batch++) {
            try {
                db.run(puts(FILLER, rows + batch + "-", 100).prepare(), values);
            } catch (TwinlogException e) {
                if (e.code() != ErrorCode.MEMORY_FULL) {
                    throw e;
                }
                return batch;
            }
        }
    }

    static void unfill(Twinlog db, String rows, int batches) {
        IntStream.range(0, batches).forEach(batch -> db.run(deletes(FILLER, rows + batch + "-", 100)));
    }

    static Arguments copies(int count, String value) {
        return Arguments.of(Collections.nCopies(count, value).toArray(String[]::new));
    }

    /** Each row's value is an argument. */
    static Steps puts(String table, String rows, int count) {
        Steps steps = new Steps();
        IntStream.range(0, count)
                .forEach(i -> steps.put(table, with("k", rows + i).and("v", arg(i))));
        return steps;
    }

    static Steps gets(String table, String rows, int count) {
        Steps steps = new Steps();
        IntStream.range(0, count).forEach(i -> steps.get(table, with("k", rows + i)));
        return steps;
    }

    static Steps deletes(String table, String rows, int count) {
        Steps steps = new Steps();
        IntStream.range(0, count)
                .forEach(i -> steps.delete(table, with("k", rows + i)).quiet());
        return steps;
    }
}
