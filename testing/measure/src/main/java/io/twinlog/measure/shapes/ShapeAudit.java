package io.twinlog.measure.shapes;

import io.twinlog.bench.load.Findings;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares every table and index that a shape writes with what the answers imply. No call may be open. */
record ShapeAudit(
        Shape shape,
        ShapeTables tables,
        ItemRows rows,
        int items,
        List<ItemTraffic> lanes,
        SideTraffic side,
        Twinlog db,
        Findings wrong) {

    private static final Comparator<Row> BY_ID = Comparator.comparing(row -> row.getString("id"));
    private static final Comparator<Row> BY_TAG =
            Comparator.comparing(row -> row.getBytes("tag"), Arrays::compareUnsigned);
    private static final Comparator<Row> BY_GROUP =
            Comparator.<Row>comparingLong(row -> row.getLong("group")).thenComparing(BY_ID);

    /** Reads what a row says of its item. The values of an item's rows are added up. */
    private interface Reading {
        long of(Row row, int item);
    }

    void run() {
        Scan all = Scan.of(tables.items.name());
        List<Runnable> checks = new ArrayList<>(List.of(this::counters, this::events));
        checks.add(() -> compare(all, shape.ordered ? BY_ID : null, rows::revisionOf, this::revision));
        if (shape.indexGroups > 0) {
            checks.add(() -> compare(all.index(ShapeTables.BY_GROUP), BY_GROUP, rows::revisionOf, this::revision));
        }
        if (shape.uniqueIndex) {
            checks.add(() -> compare(all.index(ShapeTables.BY_TAG), BY_TAG, rows::revisionOf, this::revision));
        }
        if (shape.linked) {
            checks.add(() -> compare(Scan.of(tables.links.name()), null, rows::revisionOfLink, this::revision));
        }
        checks.add(() -> compare(
                Scan.of(tables.children.name()),
                null,
                (row, _) -> 1L << row.getLong("number"),
                item -> of(item).children(item)));
        checks.parallelStream().forEach(Runnable::run);
    }

    private Items of(int item) {
        return lanes.get(item % lanes.size()).items;
    }

    private long revision(int item) {
        return of(item).revision(item);
    }

    private Stream<Row> list(Scan scan) {
        return db.reads().list(scan.limit(Limits.SCAN_ROWS));
    }

    private void compare(Scan scan, @Nullable Comparator<Row> order, Reading reading, IntToLongFunction implied) {
        String source = scan.table() + (scan.index() == null ? "" : " by " + scan.index());
        long[] found = new long[items];
        Row last = null;
        for (var listing = list(scan).iterator(); listing.hasNext(); ) {
            Row row = listing.next();
            int item = rows.itemOf(row.getString("id"), items);
            if (item < 0) {
                wrong.add(source + " holds " + row + ", which no call wrote");
            } else {
                found[item] += reading.of(row, item);
            }
            if (order != null && last != null && order.compare(last, row) >= 0) {
                wrong.add(source + " gives " + row + " after " + last);
            }
            last = row;
        }
        for (int item = 0; item < items; item++) {
            if (found[item] != implied.applyAsLong(item) && !of(item).isDoubtful(item)) {
                wrong.add("%s ends with %d for item %d, but the answers imply %d"
                        .formatted(source, found[item], item, implied.applyAsLong(item)));
            }
        }
    }

    private void counters() {
        long[] stored = new long[shape.counters];
        list(Scan.of(tables.counters.name()))
                .forEach(row -> stored[(int) row.getLong("number")] = row.getLong("count"));
        List<Counts> heard = Stream.concat(lanes.stream().map(lane -> lane.counts), Stream.of(side.counts))
                .toList();
        for (int counter = 0; counter < stored.length; counter++) {
            Counts.audit(heard, counter, stored[counter], wrong);
        }
    }

    private void events() {
        BitSet differing = (BitSet) side.events.clone();
        list(Scan.of(tables.events.name())).forEach(row -> differing.flip((int) row.getLong("number")));
        differing.andNot(side.doubtfulEvents);
        if (!differing.isEmpty()) {
            wrong.add(
                    differing.cardinality(),
                    "the rows of " + tables.events.name() + " are not those that were written");
        }
    }
}
