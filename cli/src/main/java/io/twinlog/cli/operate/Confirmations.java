package io.twinlog.cli.operate;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.core.cluster.ClusterStatus.SeatStatus;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.security.CredentialReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Tells every seat of a change of a credential, and finds out whether they have all put it into effect. */
final class Confirmations {
    private static final Duration PATIENCE = Duration.ofMillis(3L * CredentialReader.GRACE_MILLIS);

    private enum Answer {
        OBEYS,
        NOT_YET,
        /** It has obeyed a change of the asker's own credential, or has never heard of that credential. */
        REFUSES_THE_ASKER
    }

    private Confirmations() {}

    /** Throws an {@link IllegalStateException} that names the seats which have not. */
    static void await(Twinlog db, List<SeatStatus> seats, String name, Version change) throws InterruptedException {
        Operator operator = new Operator(db.withTimeout(Duration.ofMillis(CredentialReader.GRACE_MILLIS)));
        Map<String, String> addresses = seats.stream().collect(Collectors.toMap(SeatStatus::name, SeatStatus::address));
        await(addresses, address -> operator.obeyCredentials(address, name, change), PATIENCE);
    }

    static void await(
            Map<String, String> addresses, Function<String, CompletableFuture<Boolean>> obeys, Duration patience)
            throws InterruptedException {
        Map<String, String> awaited = new TreeMap<>(addresses);
        long end = System.nanoTime() + patience.toNanos();
        boolean askerKeepsItsRights = false;
        while (true) {
            Map<String, CompletableFuture<Answer>> asked = new TreeMap<>();
            awaited.forEach(
                    (seat, address) -> asked.put(seat, obeys.apply(address).handle(Confirmations::answerOf)));
            List<Answer> answers =
                    asked.values().stream().map(CompletableFuture::join).toList();
            askerKeepsItsRights |= answers.contains(Answer.OBEYS);
            asked.forEach((seat, answer) -> {
                if (answer.join() == Answer.OBEYS) {
                    awaited.remove(seat);
                }
            });
            if (awaited.isEmpty() || (!askerKeepsItsRights && !answers.contains(Answer.NOT_YET))) {
                return;
            } else if (System.nanoTime() - end > 0) {
                if (!askerKeepsItsRights) {
                    awaited.keySet()
                            .removeIf(seat ->
                                    Objects.requireNonNull(asked.get(seat)).join() == Answer.REFUSES_THE_ASKER);
                }
                throw unconfirmed(String.join(", ", awaited.keySet()));
            }
            Thread.sleep(CredentialReader.REFRESH_MILLIS);
        }
    }

    private static Answer answerOf(@Nullable Boolean obeys, @Nullable Throwable error) {
        if (error == null || !(TwinlogException.unwrap(error) instanceof TwinlogException refusal)) {
            return Objects.equals(obeys, true) ? Answer.OBEYS : Answer.NOT_YET;
        }
        return switch (refusal.code()) {
            case UNAUTHENTICATED, FORBIDDEN -> Answer.REFUSES_THE_ASKER;
            default -> Answer.NOT_YET;
        };
    }

    private static IllegalStateException unconfirmed(String seats) {
        return new IllegalStateException("the change is committed, but not confirmed by " + seats
                + ". A node that is stopped obeys it when it starts. One that is out of this command's reach, and cut off from the others,"
                + " still serves stale reads under the old credentials, until it is stopped or back in touch");
    }
}
