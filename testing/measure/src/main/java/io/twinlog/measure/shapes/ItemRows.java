package io.twinlog.measure.shapes;

import io.twinlog.bench.load.Names;
import io.twinlog.client.Arguments;
import io.twinlog.client.Row;
import java.util.Arrays;

/**
 * Makes each row of a shape from an item's number and a revision, and reads them back, so that a checker keeps only the
 * revision. No two puts have the same revision.
 */
final class ItemRows {
    static final long ABSENT = 0;

    /** In place of the revision of a row that no call wrote. */
    static final long DAMAGED = -1;

    static final int SHORTEST_KEY = Names.SHORTEST_CLIENT_ID;
    static final int MOST_CHILDREN = 8;

    private static final int OTHER_COLUMN_BYTES = 32;
    private static final int PLANS = 1000;

    private final Shape shape;
    private final Names names;
    private final String sharedStart;

    ItemRows(Shape shape, long seed) {
        this.shape = shape;
        int ownBytes = shape.keyBytes - shape.sharedKeyBytes;
        names = new Names(seed, ownBytes, ownBytes);
        sharedStart = "region/eu-1/fleet/".repeat(shape.sharedKeyBytes).substring(0, shape.sharedKeyBytes);
    }

    String key(int item) {
        return sharedStart.concat(names.clientId(item, 0));
    }

    /** The item with this key, or -1. */
    int itemOf(String key, int items) {
        int item = key.length() == shape.keyBytes ? names.deviceOf(key.substring(shape.sharedKeyBytes)) : -1;
        return item >= 0 && item < items && key.equals(key(item)) ? item : -1;
    }

    /** The value in the unique index, and the key of the linked row. */
    byte[] tag(int item, long revision) {
        return names.connectionId(item, revision);
    }

    /** The value in the index that is not unique. */
    long group(long revision) {
        return Math.floorMod(Names.mix(revision), Math.max(1, shape.indexGroups));
    }

    /** Most are near the shortest, and a few near the longest. */
    private byte[] filler(long revision) {
        double share = (Names.mix(~revision) >>> 11) * 0x1p-53;
        int range = shape.mostFillerBytes - shape.leastFillerBytes;
        return names.filler(revision, shape.leastFillerBytes + (int) (range * Math.pow(share * share, 2)));
    }

    int meanBytes() {
        return shape.keyBytes
                + OTHER_COLUMN_BYTES
                + shape.leastFillerBytes
                + (shape.mostFillerBytes - shape.leastFillerBytes) / 5;
    }

    /** Adds the columns that follow the key. */
    Arguments addColumns(Arguments arguments, int item, long revision) {
        return arguments.add(tag(item, revision)).add(group(revision)).add(filler(revision));
    }

    /** The revision of this row of the item, or {@link #DAMAGED} unless every column is as that put wrote it. */
    long revisionOf(Row row, int item) {
        long revision = revisionOfLink(row, item);
        return row.getLong("group") == group(revision) && Arrays.equals(row.getBytes("filler"), filler(revision))
                ? revision
                : DAMAGED;
    }

    /** The same for a linked row, which has only the tag and the item's key. */
    long revisionOfLink(Row row, int item) {
        long revision = names.connectionIn(row.getBytes("tag"), item);
        return revision > 0 && row.getString("id").equals(key(item)) ? revision : DAMAGED;
    }

    static long planOf(int account) {
        return Math.floorMod(Names.mix(account), PLANS);
    }

    static int plans() {
        return PLANS;
    }

    byte[] profile(int account, int bytes) {
        return names.filler(account, bytes);
    }
}
