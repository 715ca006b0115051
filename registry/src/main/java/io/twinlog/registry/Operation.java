package io.twinlog.registry;

import io.twinlog.client.Prepared;

/** Steps that run only while a connection has its client ID. {@link Registry#prepare} makes one. */
public final class Operation {
    final Prepared program;

    Operation(Prepared program) {
        this.program = program;
    }
}
