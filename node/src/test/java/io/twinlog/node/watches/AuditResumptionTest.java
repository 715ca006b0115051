package io.twinlog.node.watches;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads.Page;
import io.twinlog.node.watches.AuditReads.Query;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A reader has had the primary's entries through one version, and goes on at the standby. */
class AuditResumptionTest {
    private static final Version SEEN = new Version(1, 20);

    private final List<AuditEntry> trail = new ArrayList<>();

    private void add(@Nullable String origin) {
        Version version = new Version(Generations.start(1) + 1, trail.size() + 1);
        trail.add(new AuditEntry(version.toString(), "", "", "", "", "", "", "", 1, List.of(), origin));
    }

    private void addOwn(int count) {
        IntStream.range(0, count).forEach(_ -> add(null));
    }

    private void addCopies(int first, int last) {
        IntStream.rangeClosed(first, last).forEach(position -> add(new Version(1, position).toString()));
    }

    private CompletableFuture<Page> page(Query query) {
        List<AuditEntry> rest = trail.stream()
                .filter(entry -> Version.parse(entry.version()).compareTo(query.after()) > 0)
                .toList();
        List<AuditEntry> entries = rest.stream().limit(query.limit()).toList();
        String next =
                entries.isEmpty() ? query.after().toString() : entries.getLast().version();
        return CompletableFuture.completedFuture(new Page(entries, next, entries.size() < rest.size(), "0.0"));
    }

    private Page read(Version after, int limit) {
        return AuditResumption.read(new Query(after, 0, false, "", "", limit), this::page)
                .join();
    }

    private List<AuditEntry> readAll(Version after, int limit) {
        Page page = read(after, limit);
        assertThat(page.entries()).hasSizeLessThan(2 * limit);
        List<AuditEntry> all = new ArrayList<>(page.entries());
        if (page.more()) {
            all.addAll(readAll(Version.parse(page.next()), limit));
        }
        return all;
    }

    @Test
    void theStandbysOwnEntriesHideNoPlaceAtAnySizeOfPage() {
        addOwn(12);
        addCopies(1, 10);
        addOwn(12);
        addCopies(11, 20);
        int had = trail.size();
        addOwn(12);
        addCopies(21, 30);

        for (int limit = 1; limit <= trail.size(); limit++) {
            assertThat(readAll(SEEN, limit)).isEqualTo(trail.subList(had, trail.size()));
        }
    }

    @Test
    void aReaderFromBeforeTheCopyGetsAll() {
        addOwn(12);

        assertThat(readAll(SEEN, 5)).isEqualTo(trail);
    }
}
