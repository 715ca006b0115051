package io.twinlog.node;

import io.twinlog.ports.Clock;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.transactions.admission.ClientConnection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/** Bounds the operators' requests that are being answered. An answer can be large, and no pool pays for it until it is made. */
final class AdminLimit implements AdminHandler {
    private static final Logger LOG = NodeLog.of(AdminLimit.class);
    private static final int MOST_OF_A_CONNECTION = 16;
    private static final int MOST_RECENT = 128;

    /** Past this many, only a connection that has nothing unanswered gets a report, so floods are refused first. */
    private static final int MOST_RECENT_FOR_MORE = 32;

    /** A report that has taken longer is stuck, and should not keep the status from anybody. */
    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private record Asked(Caller caller, long sequence) {}

    private final AdminHandler handler;
    private final Clock clock;
    private final Map<ClientConnection, Caller> callers = new HashMap<>();

    /** When each unanswered report was asked for. A close leaves its reports here, since they are still being made. */
    private final SequencedMap<Asked, Long> recent = new LinkedHashMap<>();

    AdminLimit(AdminHandler handler, Clock clock) {
        this.handler = handler;
        this.clock = clock;
    }

    @Override
    public void handle(ClientConnection connection, long sequence, Command.Admin command) {
        long now = clock.nowNanos();
        while (!recent.isEmpty() && now - recent.firstEntry().getValue() > RECENT_NANOS) {
            recent.pollFirstEntry();
        }
        Caller caller = callers.computeIfAbsent(connection, Caller::new);
        boolean isReport = handler.isReport(command);
        int mostRecent = caller.unanswered.isEmpty() ? MOST_RECENT : MOST_RECENT_FOR_MORE;
        if (caller.unanswered.size() >= MOST_OF_A_CONNECTION
                || (isReport && (recent.size() >= mostRecent || !connection.hasRoomForAnswer()))) {
            throw ErrorCode.OVERLOADED.failure("this node is answering too many operators' requests");
        } else if (!caller.unanswered.add(sequence)) {
            throw ErrorCode.BAD_REQUEST.failure("another request with this number has not been answered");
        }
        if (isReport) {
            recent.put(new Asked(caller, sequence), now);
        }
        try {
            handler.handle(caller, sequence, command);
        } catch (Failure refusal) {
            caller.end(sequence);
            throw refusal;
        } catch (RuntimeException bug) {
            caller.end(sequence);
            LOG.error("An operator's request failed unexpectedly", bug);
            throw (isReport ? ErrorCode.INTERNAL : ErrorCode.UNKNOWN_OUTCOME)
                    .failure("the request failed unexpectedly: " + bug);
        }
    }

    @Override
    public void onClosed(ClientConnection connection) {
        Caller caller = callers.remove(connection);
        if (caller != null) {
            handler.onClosed(caller);
        }
    }

    /** A connection as the handler gets it, which notes each answer. */
    private final class Caller extends ClientConnection.Forwarding {
        private final Set<Long> unanswered = new HashSet<>();

        Caller(ClientConnection connection) {
            super(connection);
        }

        void end(long sequence) {
            unanswered.remove(sequence);
            recent.remove(new Asked(this, sequence));
        }

        @Override
        public void send(Reply reply) {
            if (reply instanceof Reply.Done done) {
                end(done.sequence());
            } else if (reply instanceof Reply.Failed failed) {
                end(failed.sequence());
            }
            super.send(reply);
        }
    }
}
