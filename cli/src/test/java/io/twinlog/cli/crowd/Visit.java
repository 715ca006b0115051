package io.twinlog.cli.crowd;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.wire.Wire;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** One caller's stay. Whatever it has opened is closed at the end, with no regard to what is still on its way. */
final class Visit implements AutoCloseable {
    final Venue venue;
    final SplittableRandom dice;

    /** No two visits at one time share it, so it names the rows and tables of this one. */
    final int seat;

    private final List<String> tokens;
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private volatile @Nullable Twinlog db;

    Visit(Venue venue, List<String> tokens, int seat, long seed) {
        this.venue = venue;
        this.tokens = tokens;
        this.seat = seat;
        this.dice = new SplittableRandom(seed);
    }

    <T> T any(List<T> choices) {
        return choices.get(dice.nextInt(choices.size()));
    }

    /** As likely to be small as to be large. */
    int upTo(int most) {
        return (int) Math.round(Math.pow(most, Math.min(1, dice.nextDouble(1.25))));
    }

    /** The ordinary client. It reads from any node. */
    Twinlog db() {
        if (db == null) {
            db = venue.options(any(tokens))
                    .readFrom(List.of(any(venue.cluster.seatAddresses())))
                    .connect();
        }
        return db;
    }

    RawCaller rawOnAnyNode() throws IOException {
        return raw(any(venue.cluster.seatAddresses()));
    }

    RawCaller raw(String address) throws IOException {
        return new RawCaller(dial(address), any(tokens), any(List.of(Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION)));
    }

    /** Sends the start of a request to any node, and reads nothing. */
    Socket http(String requestLine, String body, int claimedLength) throws IOException {
        Socket socket = dial(any(venue.cluster.httpAddresses()));
        String head = String.join(
                "\r\n",
                "%s HTTP/1.1",
                "Host: localhost",
                "Authorization: Bearer %s",
                "Connection: close",
                "Content-Type: application/json",
                "Content-Length: %d",
                "",
                "");
        socket.getOutputStream()
                .write((head.formatted(requestLine, any(tokens), claimedLength) + body)
                        .getBytes(StandardCharsets.UTF_8));
        return socket;
    }

    /** Reads all of the answer, and throws unless it is a success. */
    void askOverHttp(String requestLine, String body) throws IOException {
        try (Socket socket = http(requestLine, body, body.length())) {
            String status =
                    new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), StandardCharsets.UTF_8);
            socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            sockets.remove(socket);
            if (!status.endsWith("200")) {
                throw new IOException(status);
            }
        }
    }

    Socket dial(String address) throws IOException {
        Socket socket = venue.dial(address);
        sockets.add(socket);
        return socket;
    }

    static void pause(long millis) {
        LockSupport.parkNanos(Duration.ofMillis(millis).toNanos());
    }

    /** From any thread. It also ends any write that the node is not taking. */
    void hangUp() {
        for (Socket socket : sockets) {
            try {
                socket.close();
            } catch (IOException _) {
                // The node has closed it first.
            }
        }
    }

    @Override
    public void close() {
        hangUp();
        if (db != null) {
            db.close();
        }
    }
}
