package io.twinlog.node.sessions;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.transactions.admission.MemoryPool;

/** A reply that many sessions send. It is encoded once, and paid for once while any of them has yet to send it. */
final class SharedFrame {
    final byte[] bytes;

    private final MemoryPool.Account account;
    private int senders;

    SharedFrame(Reply reply, MemoryPool pool) {
        this.bytes = new FrameWriter().add(reply).finish().toByteArray();
        this.account = pool.newAccount();
    }

    synchronized void retain() {
        if (senders++ == 0) {
            account.add(bytes.length);
        }
    }

    synchronized void release() {
        if (--senders == 0) {
            account.add(-bytes.length);
        }
    }
}
