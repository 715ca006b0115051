package io.twinlog.broker;

import java.util.concurrent.CompletableFuture;

/**
 * A broker's own part in one CONNECT. A {@link Handshake} calls these in the order in which they stand here, each at most once, and on
 * its thread. A step that fails refuses the client. The last call is to {@link #accept} or to {@link #refuse}.
 */
public interface Connector {
    /** For a step with nothing to wait for. */
    CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

    /** Twinlog has accepted the user. Asks whatever else may turn the client away. */
    default CompletableFuture<?> vet(Connection connection) {
        return DONE;
    }

    /** Reads what the client has sent, so that the handshake has heard if it {@linkplain Handshake#onGone is gone}. */
    default CompletableFuture<?> catchUp(Connection connection) {
        return DONE;
    }

    /** Fails if a connection that this one may not displace has the ID on this broker. Its row may be missing, as after a reset. */
    default CompletableFuture<?> awaitLocalOwner(Connection connection) {
        return DONE;
    }

    /** The ID is taken. Closes its earlier connection on this broker, has the stored session judged, and obeys the verdict. */
    default CompletableFuture<?> settleSession(Connection connection) {
        return DONE;
    }

    /** See {@link SessionClaim#record}. */
    CompletableFuture<?> recordSession(Connection connection);

    /** Waits until the broker has room for one more client. */
    default CompletableFuture<?> awaitRoom() {
        return DONE;
    }

    /**
     * Prepares to deliver the packets of a rightful client that has left, which gets no ID from Twinlog. It may come in place of any step
     * after {@link #vet}, but only if the handshake was told of the leaving.
     *
     * @param isRefused whether the packets must stay apart from the ID and its session, even if those are free. This may follow a call
     *     with false that has failed
     */
    default CompletableFuture<?> prepareDelivery(boolean isRefused) {
        return DONE;
    }

    /** Lets the client in, or delivers what it has left. */
    void accept();

    /**
     * The connection must still be {@linkplain Connection#release released}.
     *
     * @param cause a {@link Denied} if the rules refuse the client. Otherwise it should try again
     */
    void refuse(Throwable cause);
}
