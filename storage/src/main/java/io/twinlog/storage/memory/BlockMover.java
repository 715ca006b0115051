package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.offheap.Memory;

/** Moves a table's block elsewhere, and mends whatever points to it. For the store's sole owner. */
final class BlockMover {
    private final KeyCursor cursor;
    private final RowEditor editor;
    private final IndexKeeper keeper;
    private final TableSet set;
    private final ByteSink keyBytes = new ByteSink();

    BlockMover(TableSet set, TableAccess sole) {
        this.set = set;
        this.cursor = sole.cursor;
        this.editor = sole.editor;
        this.keeper = sole.keeper;
    }

    void move(MemoryTable table, long block) {
        int kind = Block.kind(block);
        long copy = editor.allocator.allocate(kind, table.owner, Block.sizeClass(block));
        Memory.copy(block, copy, Block.bytes(block));
        switch (kind) {
            case Block.PIECE -> RowLayout.pieceMoved(copy);
            case Block.ROW -> rowMoved(table, block, copy);
            case Block.SEPARATOR -> separatorMoved(table, block, copy);
            default -> indexBlockMoved(table, block, copy);
        }
        editor.allocator.free(block);
    }

    private void rowMoved(MemoryTable table, long row, long copy) {
        int length = readKey(row);
        byte[] key = keyBytes.array();
        cursor.open(table, table.hash(key, 0, length), key, 0, length, KeyCursor.WRITE);
        if (cursor.findRow(key, 0, length) != row) {
            throw new IllegalStateException("a row is missing from its table's index");
        }
        editor.repoint(row, copy);
        RowLayout.rowMoved(copy);
        if (table.secondaries.length > 0) {
            keeper.rowMoved(table, new RowKey(key, 0, length), row, copy);
        }
        editor.allocator.leaseRows.noteGone(copy);
        editor.allocator.leaseRows.enrol(copy, 0);
    }

    private void separatorMoved(MemoryTable table, long separator, long copy) {
        int length = readKey(separator);
        long node = table.index == null ? table.root : Bucket.block(cellOf(table, Separator.hash(separator)));
        while (TreeNode.isInner(node)) {
            int index = TreeNode.childIndex(node, keyBytes.array(), 0, length);
            if (index > 0 && TreeNode.separator(node, index - 1) == separator) {
                TaggedAddress.repoint(TreeNode.separatorCell(node, index - 1), copy);
                return;
            }
            node = TreeNode.child(node, index);
        }
        throw new IllegalStateException("a separator is missing from its tree");
    }

    private void indexBlockMoved(MemoryTable table, long block, long copy) {
        int sizeClass = Block.sizeClass(block);
        if (!SizeClass.isIndex(sizeClass)) {
            set.leasedRowMoved(block, copy);
        } else if (SizeClass.isSegment(sizeClass)) {
            table.hashIndex().segmentMoved(copy);
        } else if (sizeClass == SizeClass.OVERFLOW_LINE) {
            Bucket.overflowMoved(table.hashIndex().bucketOf(Bucket.homeOf(block)), block, copy);
        } else {
            nodeMoved(table, block, copy);
        }
    }

    private static void nodeMoved(MemoryTable table, long node, long copy) {
        long parent = TreeNode.parent(node);
        if (parent != 0) {
            NodeEdits.setChild(parent, TreeNode.indexOfChild(parent, node), copy);
        } else if (table.index == null) {
            table.root = copy;
        } else {
            Bucket.repoint(cellOf(table, TreeNode.hash(node)), copy);
        }
        if (TreeNode.isInner(copy)) {
            NodeEdits.claimChildren(copy, 0);
        }
    }

    private static long cellOf(MemoryTable table, int hash) {
        return Bucket.find(table.hashIndex().bucketOf(hash), hash);
    }

    private int readKey(long block) {
        keyBytes.truncate(0);
        return RowLayout.appendKey(block, keyBytes);
    }
}
