package io.twinlog.bench.tables;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;

/**
 * A batch that runs in four parallel phases: read, decide, reserve, write. Of the calls that touch one key, all but the
 * first are conflicted, and run afterwards on one thread. So the serial order is the others, and then those.
 */
final class SplitBatch {
    final List<SplitCall> calls;

    private final Shards shards;
    private final List<Inbox> inboxes;

    /** The calls that touch one shard, by the key that brings them there. Owners are known only once they are read. */
    private record Inbox(
            List<SplitCall> users, List<SplitCall> clients, List<SplitCall> connections, List<List<SplitCall>> owners) {
        Inbox(int deciders) {
            this(
                    new ArrayList<>(),
                    new ArrayList<>(),
                    new ArrayList<>(),
                    Stream.<List<SplitCall>>generate(ArrayList::new)
                            .limit(deciders)
                            .toList());
        }
    }

    /** Routing is not timed: a server would do it on the threads that decode. */
    SplitBatch(Shards shards, List<SplitCall> calls) {
        this.shards = shards;
        this.calls = calls;
        int count = shards.all.length;
        inboxes = Stream.generate(() -> new Inbox(count)).limit(count).toList();
        for (SplitCall call : calls) {
            inboxOf(call.client).clients.add(call);
            if (call.kind == SplitCall.Kind.ADMIT) {
                inboxOf(call.user).users.add(call);
                inboxOf(call.connection).connections.add(call);
            }
        }
    }

    /** Every thread calls this. Thread 0 also does what is serial. */
    void run(int thread, Long2LongHashMap reserved, Runnable barrier) {
        Shard shard = shards.all[thread];
        Inbox inbox = inboxes.get(thread);
        reserved.clear();
        prefetched(shard, inbox.users, shard::expectUser, shard::readUser);
        prefetched(shard, inbox.clients, shard::expectClient, call -> {
            if (reserve(reserved, call.client, call)) {
                shard.readClient(call);
            }
        });
        barrier.run();
        decide(thread);
        barrier.run();
        List<SplitCall> owners = new ArrayList<>();
        inbox.owners.forEach(owners::addAll);
        inbox.connections.forEach(call -> reserve(reserved, call.connection, call));
        owners.forEach(call -> reserve(reserved, call.owner, call));
        barrier.run();
        inbox.clients.forEach(unlessConflicted(shard::writeClient));
        prefetched(shard, owners, shard::expectOwner, unlessConflicted(shard::writeOwner));
        prefetched(shard, inbox.connections, unlessConflicted(shard::expectConnection), unlessConflicted(call -> {
            if (call.admits()) {
                shard.writeConnection(call);
            }
        }));
        barrier.run();
        if (thread == 0) {
            shards.runInOrder(calls.stream().filter(call -> call.conflicted).toList());
            shards.endBatch();
        }
        barrier.run();
    }

    private void decide(int thread) {
        int count = inboxes.size();
        for (SplitCall call : calls.subList(calls.size() * thread / count, calls.size() * (thread + 1) / count)) {
            if (!call.conflicted) {
                call.decide(shards.programSteps);
                if (call.touchesOwner()) {
                    inboxOf(call.owner).owners.get(thread).add(call);
                }
            }
        }
    }

    private Inbox inboxOf(byte[] key) {
        return inboxes.get(SplitCall.shardOf(key, inboxes.size()));
    }

    private static boolean reserve(Long2LongHashMap reserved, byte[] key, SplitCall call) {
        boolean first = reserved.put(SplitCall.hash(key), 1) == reserved.missingValue();
        if (!first) {
            call.conflicted = true;
        }
        return first;
    }

    private static Consumer<SplitCall> unlessConflicted(Consumer<SplitCall> step) {
        return call -> {
            if (!call.conflicted) {
                step.accept(call);
            }
        };
    }

    private static void prefetched(
            Shard shard, List<SplitCall> calls, Consumer<SplitCall> expect, Consumer<SplitCall> step) {
        for (int start = 0; start < calls.size(); start += Shards.LOOKAHEAD) {
            List<SplitCall> group = calls.subList(start, Math.min(calls.size(), start + Shards.LOOKAHEAD));
            group.forEach(expect);
            shard.store.prefetch();
            group.forEach(step);
        }
    }
}
