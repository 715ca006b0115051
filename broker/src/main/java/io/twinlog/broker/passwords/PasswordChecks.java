package io.twinlog.broker.passwords;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;

/**
 * Checks passwords on threads of its own, and remembers the outcomes, so that a device which reconnects costs no hash. Slow
 * hashes have a queue to themselves, in which guesses at one user cannot take the others' places. Tenants share each queue equally.
 */
public final class PasswordChecks implements AutoCloseable {
    static final int MOST_GUESSES_AT_A_SLOW_HASH = 4;

    /** They take about 200 bytes each. */
    private static final int REMEMBERED = 250_000;

    private final Cache<String, CompletableFuture<Boolean>> outcomes =
            Caffeine.newBuilder().maximumSize(REMEMBERED).build();
    private final Map<PasswordHash, Integer> guesses = new HashMap<>();
    private final ExecutorService quick;
    private final ExecutorService slow;
    private final FairChecks quickChecks;
    private final FairChecks slowChecks;

    public PasswordChecks(ThreadFactory threads) {
        this(pool(2, threads), pool(4, threads));
    }

    public PasswordChecks(ExecutorService quick, ExecutorService slow) {
        this.quick = quick;
        this.slow = slow;
        this.quickChecks = new FairChecks(quick, 100_000);
        this.slowChecks = new FairChecks(slow, 1000);
    }

    private static ExecutorService pool(int coresPerThread, ThreadFactory threads) {
        int count = Math.max(1, Runtime.getRuntime().availableProcessors() / coresPerThread);
        return Executors.newFixedThreadPool(count, threads);
    }

    /** The cheapest of the hashes that matches. It fails at once if too many checks are waiting. */
    public CompletableFuture<Optional<PasswordHash>> find(String tenant, List<PasswordHash> hashes, byte[] password) {
        List<PasswordHash> byCost = new ArrayList<>(0);
        for (PasswordHash hash : hashes) {
            if (hash.cost() > 0) {
                byCost.add(hash);
            } else if (hash.accepts(password)) {
                return CompletableFuture.completedFuture(Optional.of(hash));
            }
        }
        byCost.sort(Comparator.comparingInt(PasswordHash::cost));
        CompletableFuture<Optional<PasswordHash>> found = CompletableFuture.completedFuture(Optional.empty());
        for (PasswordHash hash : byCost) {
            found = found.thenCompose(earlier -> earlier.isPresent()
                    ? CompletableFuture.completedFuture(earlier)
                    : check(tenant, hash, password)
                            .thenApply(matches -> matches ? Optional.of(hash) : Optional.empty()));
        }
        return found;
    }

    private CompletableFuture<Boolean> check(String tenant, PasswordHash hash, byte[] password) {
        String pair = PasswordHash.fingerprint((hash.text() + PasswordHash.fingerprint(password)).getBytes(UTF_8));
        return outcomes.get(pair, unknown -> start(tenant, hash, password));
    }

    private synchronized CompletableFuture<Boolean> start(String tenant, PasswordHash hash, byte[] password) {
        if (!hash.isSlow()) {
            return CompletableFuture.supplyAsync(
                    () -> hash.accepts(password), task -> quickChecks.add(tenant, hash.cost(), task));
        } else if (guesses.getOrDefault(hash, 0) == MOST_GUESSES_AT_A_SLOW_HASH) {
            throw new RejectedExecutionException("too many passwords of one user are waiting to be checked");
        }
        CompletableFuture<Boolean> outcome = CompletableFuture.supplyAsync(
                () -> hash.accepts(password), task -> slowChecks.add(tenant, hash.cost(), task));
        guesses.merge(hash, 1, Integer::sum);
        return outcome.whenComplete((matches, error) -> endGuess(hash));
    }

    private synchronized void endGuess(PasswordHash hash) {
        guesses.computeIfPresent(hash, (same, count) -> count == 1 ? null : count - 1);
    }

    @Override
    public void close() {
        quick.shutdownNow();
        slow.shutdownNow();
    }
}
