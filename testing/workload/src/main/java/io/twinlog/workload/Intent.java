package io.twinlog.workload;

import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Space;
import io.twinlog.client.Page;
import io.twinlog.client.Scan;

/** A step that a transaction means to take. */
sealed interface Intent {
    record Get(Key key) implements Intent {}

    record Append(Key key) implements Intent {}

    record Delete(Key key) implements Intent {}

    /** A step that returns a page. */
    sealed interface Search extends Intent {
        Scan scan(ListTables tables);

        Operation found(Page page);
    }

    record Range(Space space, int bucket, int from, int to) implements Search {
        @Override
        public Scan scan(ListTables tables) {
            return tables.range(space, bucket, from, to);
        }

        @Override
        public Operation found(Page page) {
            return new Operation.Range(space, bucket, from, to, ListTables.bySlot(bucket, page));
        }
    }

    record Tagged(Space space, int bucket, int tag) implements Search {
        @Override
        public Scan scan(ListTables tables) {
            return tables.tagged(space, bucket, tag);
        }

        @Override
        public Operation found(Page page) {
            return new Operation.Tagged(space, bucket, ListTables.SLOTS, tag, ListTables.bySlot(bucket, page));
        }
    }
}
