package io.twinlog.cli.operate;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.core.cluster.ClusterStatus.SeatStatus;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.security.CredentialReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Finds out whether every seat has put a change of the credentials into effect. */
final class Confirmations {
    private static final Duration PATIENCE = Duration.ofMillis(3L * CredentialReader.GRACE_MILLIS);

    private Confirmations() {}

    /** Throws an {@link IllegalStateException} that names the seats which have not. */
    static void await(Twinlog db, List<SeatStatus> seats, Version change) throws InterruptedException {
        List<SeatStatus> awaited = new ArrayList<>(seats);
        long end = System.nanoTime() + PATIENCE.toNanos();
        Operator operator = new Operator(db.withTimeout(Duration.ofMillis(CredentialReader.GRACE_MILLIS)));
        while (true) {
            List<CompletableFuture<Boolean>> answers = awaited.stream()
                    .map(seat -> operator.obeysCredentials(seat.address(), change)
                            .exceptionally(Confirmations::cannotBeAsked))
                    .toList();
            for (int seat = answers.size() - 1; seat >= 0; seat--) {
                if (answers.get(seat).join()) {
                    awaited.remove(seat);
                }
            }
            if (awaited.isEmpty()) {
                return;
            } else if (System.nanoTime() - end > 0) {
                throw unconfirmed(awaited.stream().map(SeatStatus::name).collect(Collectors.joining(", ")));
            }
            Thread.sleep(CredentialReader.REFRESH_MILLIS);
        }
    }

    /** A node of release 0.4 does not know the question. One that refuses the asker has obeyed a change of the asker's own credential. */
    private static boolean cannotBeAsked(Throwable error) {
        return TwinlogException.unwrap(error) instanceof TwinlogException refusal
                && List.of(ErrorCode.BAD_REQUEST, ErrorCode.UNAUTHENTICATED, ErrorCode.FORBIDDEN)
                        .contains(refusal.code());
    }

    private static IllegalStateException unconfirmed(String seats) {
        return new IllegalStateException("the change is committed, but not confirmed by " + seats
                + ". A node that is stopped obeys it when it starts. One that is cut off still serves stale reads under the old"
                + " credentials, until it is stopped or back in touch");
    }
}
