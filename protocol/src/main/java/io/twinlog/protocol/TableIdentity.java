package io.twinlog.protocol;

/**
 * What tells a table from others with its id or its name, and its present columns from earlier ones.
 *
 * @param madeIn the {@linkplain HistoryId#random random id} of the history that made it. A table from below feature level 5
 *     has zero, and then that of the history which moved it to level 7. No two tables of any histories have both this and their id in common
 * @param nameFreedAt no earlier table of its name was dropped after this version
 * @param revision its columns have not changed, and it has lost no index, after this version
 */
public record TableIdentity(long madeIn, Version nameFreedAt, Version revision) {
    public static final TableIdentity UNKNOWN = new TableIdentity(0, Version.ZERO, Version.ZERO);

    TableIdentity revisedAt(Version version) {
        return new TableIdentity(madeIn, nameFreedAt, version);
    }

    void write(ByteSink out) {
        nameFreedAt.write(out.writeLong(madeIn));
        revision.write(out);
    }

    static TableIdentity read(ByteSource in) {
        return new TableIdentity(in.readLong(), Version.read(in), Version.read(in));
    }
}
