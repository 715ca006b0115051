package io.twinlog.simulation.engine;

import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.protocol.LeaseId;
import io.twinlog.transactions.state.MemoryState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Work that goes on all the time must not stop the workers. */
class SafepointTest extends EngineScenario {
    @Test
    void renewalsNeedNoSafepoint() {
        List<LeaseId> leases = many(50, _ -> await(db.leases().grantAsync(Duration.ofSeconds(3))));
        long stopped = timesStopped();
        long reads = status(manager()).totals().reads();

        for (int second = 0; second < 6; second++) {
            leases.forEach(lease -> await(db.leases().renewAsync(lease)));
            cluster.runFor(SECOND);
        }

        assertThat(timesStopped() - stopped).isLessThan(30);
        assertThat(status(manager()).totals().reads() - reads).isGreaterThan(200);
        assertThat(status(manager()).leases()).isEqualTo(leases.size());
    }

    @Test
    void writesThatALockHeldUpRunOnTheWorkersOverManyPasses() {
        load(10_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        OpenTransaction holder = begin();
        await(holder.tx().getAsync(MEMORY, id("a")));
        long stopped = timesStopped();
        CompletableFuture<Void> writes = allOf(many(
                100,
                _ -> db.runAsync(steps(steps -> {
                    steps.scan(Scan.of(MEMORY).limit(10_000)).quiet();
                    steps.add(MEMORY, id("a"), "count", value(1));
                }))));
        assertWaits(writes);

        CompletableFuture<?> commit = holder.commit();

        // A worker's commits are counted only once they are acknowledged, but the position rises as each one runs.
        MemoryState memory = manager().node().engine().memory();
        long before = memory.position();
        assertThat(greatestRiseInAPass(manager(), _ -> memory.position(), writes::isDone))
                .isBetween(1L, 15L);
        assertThat(memory.position() - before).isGreaterThanOrEqualTo(100);
        await(commit);
        await(writes);
        assertThat(timesStopped() - stopped).isLessThan(6);
        assertThat(count(MEMORY, "a")).isEqualTo(100);
    }

    @Test
    void writesGetTheRowBetweenTheTransactionsThatQueueToLockIt() {
        hangFlushes(100 * MILLISECOND);
        List<CompletableFuture<Result>> mixed = many(40, _ -> increment(db, "a", MEMORY, DISK));
        cluster.runFor(20 * MILLISECOND);

        await(allOf(many(500, _ -> increment(db, "a", MEMORY))));

        assertThat(mixed).filteredOn(CompletableFuture::isDone).hasSizeLessThan(5);
        await(allOf(mixed));
        assertThat(count(MEMORY, "a")).isEqualTo(540);
    }

    private long timesStopped() {
        return manager().node().engine().inspect().timesStopped();
    }
}
