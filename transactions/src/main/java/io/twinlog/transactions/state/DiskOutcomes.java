package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of disk commits that their clients have yet to confirm. That of a lone commit has a row of its own in the table
 * store. Those of a batch share <i>pages</i>, each of which is written once for all that an entry does to it.
 */
public final class DiskOutcomes {
    /** One late client makes a page be written again, so it is small. */
    private static final int PAGE_BYTES = 8 << 10;

    private static final int BYTES_BESIDE_A_RESULT = 24;

    /**
     * @param position zero until it is settled
     * @param earliestPosition from feature level 7, for a commit that a reset has moved: it was not published before this one.
     *     Only release 0.8 reads it, but every node must store the same
     */
    public record Committed(long diskIndex, long epoch, long position, byte[] result, long earliestPosition) {
        private static Committed read(ByteSource in) {
            return new Committed(
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readBytes(),
                    in.hasRemaining() ? in.readVarLong() : 0);
        }

        private ByteSink writeHead(ByteSink out) {
            return out.writeVarLong(diskIndex).writeVarLong(epoch).writeVarLong(position);
        }

        private ByteSink write(ByteSink out) {
            return writeHead(out).writeBytes(result).writeVarLong(earliestPosition);
        }

        private byte[] encode() {
            return earliestPosition == 0
                    ? writeHead(new ByteSink()).writeVarLong(result.length).toByteArrayWith(result)
                    : write(new ByteSink()).toByteArray();
        }
    }

    private static final class Page {
        final long firstIndex;
        final List<CallId> calls = new ArrayList<>();
        long lastIndex;

        Page(long firstIndex) {
            this.firstIndex = firstIndex;
        }
    }

    private final Map<CallId, Committed> byCall = new LinkedHashMap<>();
    private final NavigableMap<Long, Page> pages = new TreeMap<>();
    private final Set<Page> changed = new LinkedHashSet<>();
    private long resultBytes;

    Map<CallId, Committed> all() {
        return Collections.unmodifiableMap(byCall);
    }

    long resultBytes() {
        return resultBytes;
    }

    /** @param key what follows its kind */
    void loadRow(ByteSource key, ByteSource value) {
        remember(CallId.read(key), Committed.read(value));
    }

    void loadPage(ByteSource key, ByteSource value) {
        Page page = openPage(key.readLong());
        while (value.hasRemaining()) {
            addTo(page, CallId.read(value), Committed.read(value));
        }
    }

    private Page openPage(long firstIndex) {
        Page page = new Page(firstIndex);
        pages.put(firstIndex, page);
        return page;
    }

    private void addTo(Page page, CallId call, Committed outcome) {
        page.calls.add(call);
        page.lastIndex = outcome.diskIndex;
        remember(call, outcome);
    }

    private void remember(CallId call, Committed outcome) {
        if (byCall.put(call, outcome) == null) {
            resultBytes += outcome.result.length;
        }
    }

    /** Takes the commits of one entry. The store's own work leaves no outcome. */
    void add(long firstIndex, List<DiskCommand.Commit> commits, long epoch, WriteBatch effects) {
        Page page = null;
        int room = 0;
        for (int i = 0; i < commits.size(); i++) {
            DiskCommand.Commit commit = commits.get(i);
            if (commit.call().clientId() == 0) {
                continue;
            }
            Committed outcome = new Committed(firstIndex + i, epoch, 0, commit.result(), 0);
            if (commits.size() == 1) {
                remember(commit.call(), outcome);
                effects.put(keyOf(commit.call()), outcome.encode());
                continue;
            }
            room -= BYTES_BESIDE_A_RESULT + outcome.result.length;
            if (page == null || room < 0) {
                page = openPage(outcome.diskIndex);
                changed.add(page);
                room = PAGE_BYTES - BYTES_BESIDE_A_RESULT - outcome.result.length;
            }
            addTo(page, commit.call(), outcome);
        }
    }

    void settle(CallId call, long position, long earliestPosition, WriteBatch effects) {
        Committed before = byCall.get(call);
        if (before != null) {
            Committed outcome =
                    new Committed(before.diskIndex, before.epoch, position, before.result, earliestPosition);
            byCall.put(call, outcome);
            if (!changesAPage(outcome)) {
                effects.put(keyOf(call), outcome.encode());
            }
        }
    }

    /** Returns the index of the commit, or zero if it was forgotten already. */
    long forget(CallId call, WriteBatch effects) {
        Committed outcome = byCall.remove(call);
        if (outcome == null) {
            return 0;
        }
        resultBytes -= outcome.result.length;
        if (!changesAPage(outcome)) {
            effects.delete(keyOf(call));
        }
        return outcome.diskIndex;
    }

    private boolean changesAPage(Committed outcome) {
        Map.@Nullable Entry<Long, Page> page = pages.floorEntry(outcome.diskIndex);
        if (page == null || page.getValue().lastIndex < outcome.diskIndex) {
            return false;
        }
        changed.add(page.getValue());
        return true;
    }

    /** Must follow any change, in the same batch. */
    void writePages(WriteBatch effects) {
        for (Page page : changed) {
            byte[] key = DiskKeys.state(DiskKeys.OUTCOME_PAGE)
                    .writeLong(page.firstIndex)
                    .toByteArray();
            page.calls.removeIf(call -> !byCall.containsKey(call));
            if (page.calls.isEmpty()) {
                pages.remove(page.firstIndex);
                effects.delete(key);
                continue;
            }
            ByteSink value = new ByteSink(2 * BYTES_BESIDE_A_RESULT * page.calls.size());
            for (CallId call : page.calls) {
                call.write(value);
                Objects.requireNonNull(byCall.get(call)).write(value);
            }
            effects.put(key, value.toByteArray());
        }
        changed.clear();
    }

    private static byte[] keyOf(CallId call) {
        ByteSink key = DiskKeys.state(DiskKeys.OUTCOME);
        call.write(key);
        return key.toByteArray();
    }
}
