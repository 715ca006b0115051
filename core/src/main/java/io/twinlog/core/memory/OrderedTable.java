package io.twinlog.core.memory;

import org.jspecify.annotations.Nullable;

/** A table whose rows are all in one sorted set. */
final class OrderedTable extends AbstractTable {
    private long root;

    OrderedTable(TableSet set, int owner) {
        super(set, owner);
    }

    @Override
    int hash(byte[] key, int offset, int length) {
        return 0;
    }

    @Override
    long root(int hash) {
        return root;
    }

    @Override
    void changeRoot(int hash, long oldRoot, long newRoot) {
        root = newRoot;
    }

    @Override
    boolean scanAll(byte @Nullable [] after, RowScanner scanner, RowVisitor visitor) {
        return scanner.scanTree(root, after, true, null, visitor);
    }
}
