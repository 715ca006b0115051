package io.twinlog.standby;

import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.site.CopiedRows;
import io.twinlog.transactions.site.Holder;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.LostCopies;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One site, through a client that has only its addresses. Every request needs {@code admin:*}. */
public record Site(Twinlog db) {
    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    /** A change of role waits for the last commits, and then resets. That takes the flushes of so many calls. */
    static final int CALLS_PER_TURN = 12;

    private static final int MOST_DOUBLINGS = 10;

    public CompletableFuture<SiteView> look() {
        return ask(new SiteRequest.Look());
    }

    /** Ends its writes. It completes once that holds. */
    public CompletableFuture<SiteView> fence() {
        return fence(CALLS_PER_TURN);
    }

    /** A fence whose outcome is unknown may still come to hold, so it is not left at that. */
    private CompletableFuture<SiteView> fence(int tries) {
        return fenceOnce()
                .exceptionallyCompose(error -> tries > 1 && Link.codeOf(error) == ErrorCode.UNKNOWN_OUTCOME
                        ? fence(tries - 1)
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<SiteView> fenceOnce() {
        return look().thenCompose(view -> {
            if (view.is(Phase.PRIMARY) && !view.record().wasEverPaired()) {
                // Its promotion would leave the generation in which its backups restore.
                throw ErrorCode.BAD_REQUEST.failure(
                        "this cluster has never had a standby. To end its writes, stop its nodes");
            }
            return order(new SiteRequest.Fence());
        });
    }

    /** Completes once it serves as the primary. See {@link SiteRequest.Promote}. */
    public CompletableFuture<SiteView> promote(boolean isForced, long epochAbove) {
        return look().thenCompose(view -> {
            SiteRequest.Promote order = new SiteRequest.Promote(isForced, epochAbove, view.nowMillis());
            return promote(
                            order,
                            view,
                            now -> CompletableFuture.completedFuture(
                                    now.record().progress().isDrained()))
                    // The site refuses a repeat for as long as it waits, and says why.
                    .thenCompose(now -> now.awaitsOther() ? ask(order) : CompletableFuture.completedFuture(now));
        });
    }

    /**
     * The proof takes some rounds of the link, however slow those are. So the order is repeated while they go on. A forced one needs
     * their silence, which can also outlast a call, and is repeated while that does.
     *
     * @param isFenced whether the other site is known to be
     */
    CompletableFuture<SiteView> promote(
            SiteRequest.Promote order, SiteView before, Function<SiteView, CompletableFuture<Boolean>> isFenced) {
        return promote(order, before, isFenced, CALLS_PER_TURN);
    }

    private CompletableFuture<SiteView> promote(
            SiteRequest.Promote order,
            SiteView before,
            Function<SiteView, CompletableFuture<Boolean>> isFenced,
            int quietTries) {
        return order(order).exceptionallyCompose(error -> {
            ErrorCode code = Link.codeOf(error);
            if (!code.retryable() && code != ErrorCode.UNKNOWN_OUTCOME) {
                return CompletableFuture.failedFuture(error);
            }
            return look().thenCompose(now -> isFenced.apply(now).thenCompose(fenced -> {
                if (now.record().serial() > before.record().serial()) {
                    boolean goesOn = now.is(Phase.PRIMARY) ? !now.awaitsOther() : fenced;
                    return goesOn ? promote(order, now, isFenced, quietTries) : CompletableFuture.failedFuture(error);
                }
                return quietTries > 1 && order.isForced() && now.is(Phase.FOLLOWING)
                        ? promote(order, now, isFenced, quietTries - 1)
                        : CompletableFuture.failedFuture(error);
            }));
        });
    }

    /** Ends the pairing, so that no revocation waits for the other site. */
    public CompletableFuture<SiteView> forgetOther() {
        return ask(new SiteRequest.Unpair());
    }

    public CompletableFuture<List<Holder>> holders() {
        return send(new SiteRequest.ReadHolders())
                .thenApply(result -> new ByteSource(result.encoded()).readList(Holder::read));
    }

    public CompletableFuture<SiteView> forget(List<Holder> holders) {
        return ask(new SiteRequest.ForgetHolders(holders));
    }

    /** Deletes the audit trail's lasting entries through a version. It completes with the last that it has deleted, or with zero. */
    public CompletableFuture<Version> trimTrail(Version through) {
        return trimTrail(Version.ZERO, through);
    }

    private CompletableFuture<Version> trimTrail(Version deleted, Version through) {
        return send(new SiteRequest.TrimTrail(through, !deleted.equals(Version.ZERO)))
                .thenApply(result -> Version.read(new ByteSource(result.encoded())))
                .thenCompose(reached -> reached.equals(Version.ZERO)
                        ? CompletableFuture.completedFuture(deleted)
                        : trimTrail(reached, through));
    }

    CompletableFuture<LostCopies> lostAmong(Version copiedThrough) {
        return send(new SiteRequest.ReadLost(copiedThrough))
                .thenApply(result -> LostCopies.read(new ByteSource(result.encoded())));
    }

    /** Only once the site has answered. */
    boolean isAtLevel8() {
        return db.protocolVersion() >= Wire.RELEASE_0_9_VERSION;
    }

    /** For a request that was decided by a view, and must not run once that is out of date. */
    Site asIn(SiteView view) {
        return new Site(db.inEpoch(view.epoch()));
    }

    /** For calls that carry much. Each failure in a row doubles their time, so that a page crosses a narrow line at last. */
    Site patientAfter(int failures) {
        long millis = db.timeout().toMillis() << Math.min(failures, MOST_DOUBLINGS);
        return new Site(db.withTimeout(Duration.ofMillis(Math.min(millis, Limits.CALL_TIMEOUT_MS))));
    }

    CompletableFuture<SiteView> order(SiteRequest request) {
        long endNanos = nowNanos() + CALLS_PER_TURN * db.timeout().toNanos();
        return ask(request).thenCompose(view -> new Site(db.inEpoch(0)).awaitTurn(view, endNanos));
    }

    private CompletableFuture<SiteView> awaitTurn(SiteView view, long endNanos) {
        if (!view.isTurning()) {
            return CompletableFuture.completedFuture(view);
        } else if (nowNanos() - endNanos >= 0) {
            throw ErrorCode.UNKNOWN_OUTCOME.failure("the site has stored the order, but has yet to reset");
        }
        return pause(BETWEEN_LOOKS.toNanos())
                .thenCompose(_ -> look())
                .exceptionally(_ -> view)
                .thenCompose(next -> awaitTurn(next, endNanos));
    }

    CompletableFuture<SiteView> ask(SiteRequest request) {
        return send(request).thenApply(result -> SiteView.decode(result.version(), result.encoded()));
    }

    public CompletableFuture<Schema> schema() {
        return send(new SiteRequest.ReadSchema()).thenApply(result -> Schema.read(new ByteSource(result.encoded())));
    }

    CompletableFuture<CopiedRows> rows(byte[] cursor) {
        return send(new SiteRequest.ReadRows(cursor)).thenApply(result -> CopiedRows.decode(result.encoded()));
    }

    CompletableFuture<RedoPage> changes(Version after, Version until) {
        return db.readChangeLogAsync(after, until, Command.ReadChanges.MOST_CREDIT_BYTES)
                .thenApply(RedoPage::decode);
    }

    /** An older node would close the connection, so its version is learned first. */
    private CompletableFuture<Result> send(SiteRequest request) {
        CompletableFuture<?> met = db.protocolVersion() >= Wire.RELEASE_0_8_VERSION
                ? CompletableFuture.completedFuture(true)
                : db.tables().schemaAsync();
        return met.thenCompose(_ -> {
            if (request.needsLevel8() && !isAtLevel8()) {
                throw SiteRequest.levelTooLow();
            } else if (db.protocolVersion() < Wire.RELEASE_0_8_VERSION) {
                throw ErrorCode.BAD_REQUEST.failure("a standby needs feature level 7 at both sites");
            }
            byte[] encoded = request.encode();
            if (!isAtLevel8() && encoded.length > Wire.RELEASE_0_8_FRAME_BYTES - 2 * Wire.BATCH_BYTES) {
                throw ErrorCode.TOO_LARGE.failure("a commit of " + encoded.length
                        + " bytes needs feature level 8 here. Finish this site's upgrade");
            }
            return db.askSiteAsync(encoded, request.writes());
        });
    }

    long nowNanos() {
        return db.threads().now();
    }

    CompletableFuture<Boolean> pause(long nanos) {
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        db.threads().after(Math.max(0, nanos), () -> over.complete(true));
        return over;
    }
}
