package io.twinlog.bench.tables;

import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** All shards, as one thread sees them. With one shard this is the sequencer that splitting must beat. */
final class Shards {
    static final int LOOKAHEAD = 64;

    final Shard[] all;
    final int programSteps;
    private final ByteSink entry = new ByteSink();

    Shards(int count, int programSteps) {
        this.programSteps = programSteps;
        all = new Shard[count];
        Arrays.setAll(all, _ -> new Shard());
        byte[] name = new byte[SplitCall.ID_BYTES];
        for (int user = 0; user < SplitCall.USERS; user++) {
            of(ByteBuffer.wrap(name).putLong(0, user).array()).addUser(name);
        }
    }

    Shard of(byte[] key) {
        return all[SplitCall.shardOf(key, all.length)];
    }

    void runInOrder(List<SplitCall> calls) {
        for (int start = 0; start < calls.size(); start += LOOKAHEAD) {
            List<SplitCall> group = calls.subList(start, Math.min(calls.size(), start + LOOKAHEAD));
            lookAhead(group);
            group.forEach(this::run);
        }
    }

    /** Joins the shards' images into one log entry. */
    void endBatch() {
        entry.truncate(0);
        for (Shard shard : all) {
            Shard.append(entry, shard.images.array(), 0, shard.images.size());
            shard.images.truncate(0);
            shard.undo.truncate(0);
        }
    }

    long rowCount() {
        return Arrays.stream(all).mapToLong(Shard::rowCount).sum();
    }

    private void lookAhead(List<SplitCall> group) {
        for (SplitCall call : group) {
            of(call.client).expectClient(call);
            if (call.kind == SplitCall.Kind.ADMIT) {
                of(call.user).expectUser(call);
                of(call.connection).expectConnection(call);
            }
        }
        prefetch();
        for (SplitCall call : group) {
            of(call.client).readClient(call);
            if (call.found) {
                of(call.owner).expectOwner(call);
            }
        }
        prefetch();
    }

    private void prefetch() {
        for (Shard shard : all) {
            shard.store.prefetch();
        }
    }

    private void run(SplitCall call) {
        if (call.kind == SplitCall.Kind.ADMIT) {
            of(call.user).readUser(call);
        }
        of(call.client).readClient(call);
        call.decide(programSteps);
        of(call.client).writeClient(call);
        if (call.touchesOwner()) {
            of(call.owner).writeOwner(call);
        }
        if (call.admits()) {
            of(call.connection).writeConnection(call);
        }
    }
}
