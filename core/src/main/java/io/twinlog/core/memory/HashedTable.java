package io.twinlog.core.memory;

import org.jspecify.annotations.Nullable;

/**
 * A table with one sorted set for each hash of a first key column. Most sets are a single row. Groups
 * whose hashes are equal simply share a set, so the table's order is by hash and then by key.
 */
final class HashedTable extends AbstractTable {
    private final KeyedHash hasher;
    private final GroupLength groupLength;
    private final HashIndex index;
    private long lastSlot;

    HashedTable(TableSet set, int owner, KeyedHash hasher, GroupLength groupLength) {
        super(set, owner);
        this.hasher = hasher;
        this.groupLength = groupLength;
        this.index = new HashIndex(set.heap, owner);
    }

    @Override
    int hash(byte[] key, int offset, int length) {
        return hasher.tag(key, offset, groupLength.of(key, offset, length));
    }

    @Override
    long root(int hash) {
        lastSlot = index.seek(hash);
        return HashIndex.blockAt(lastSlot, hash);
    }

    @Override
    void changeRoot(int hash, long oldRoot, long newRoot) {
        if (oldRoot == 0) {
            index.insert(lastSlot, hash, newRoot);
        } else if (newRoot == 0) {
            index.remove(lastSlot, hash);
        } else {
            TaggedAddress.repoint(lastSlot, newRoot);
        }
    }

    @Override
    boolean scanAll(byte @Nullable [] after, RowScanner scanner, RowVisitor visitor) {
        int next = 0;
        if (after != null) {
            int hash = hash(after, 0, after.length);
            if (!scanner.scanTree(root(hash), after, true, null, visitor)) {
                return false;
            }
            next = hash + 1;
        }
        for (; next < HashIndex.HASH_LIMIT; next = index.hashAfterSegmentOf(next)) {
            if (!scanner.scanEntries(index.seek(next), Segment.endOfSlots(index.segmentOf(next)), visitor)) {
                return false;
            }
        }
        return true;
    }

    @Override
    void repoint(long block, long copy) {
        if (Block.kind(block) == Block.SEGMENT) {
            index.segmentMoved(copy);
        } else {
            super.repoint(block, copy);
        }
    }

    long homeSlot(int hash) {
        return index.homeSlot(hash);
    }
}
