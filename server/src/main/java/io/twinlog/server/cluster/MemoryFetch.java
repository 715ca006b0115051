package io.twinlog.server.cluster;

import io.twinlog.server.cluster.PeerMessage.Declined;
import io.twinlog.server.cluster.PeerMessage.Pull;
import io.twinlog.server.cluster.PeerMessage.Pulled;
import io.twinlog.server.port.Lane;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Pulls from another node into the memory tables. A copy comes in parts, each with the entries that were applied since the
 * last, so it finishes under any churn that the node could follow, and can change source half way.
 */
final class MemoryFetch {
    private static final Logger LOG = LoggerFactory.getLogger(MemoryFetch.class);
    private static final byte[] FIRST_PART = {};

    private final Context context;
    private final MemoryTables tables;
    private final Supplier<@Nullable String> chooseSource;
    private final long atLeast;
    private @Nullable String source;
    /** Null when the tables are whole, and only entries are wanted. */
    private byte @Nullable [] cursor;
    /** New after every step forward, so that any answer to a repeated pull is as good as another. */
    private long id;

    private long askAt;
    private boolean asked;
    private long sourceTerm;
    private long copyBegunAt;

    /** @param atLeast the lowest index at which a copy is of use */
    MemoryFetch(
            Context context, MemoryTables tables, Supplier<@Nullable String> chooseSource, boolean copy, long atLeast) {
        this.context = context;
        this.tables = tables;
        this.chooseSource = chooseSource;
        this.atLeast = atLeast;
        this.cursor = copy ? FIRST_PART : null;
        this.id = context.newId();
    }

    boolean copying() {
        return cursor != null;
    }

    long sourceTerm() {
        return sourceTerm;
    }

    @Nullable
    String source() {
        return source;
    }

    /** Returns whether this was the answer that it waited for. */
    boolean onPulled(Pulled pulled) {
        if (pulled.id() != id) {
            return false;
        }
        sourceTerm = Math.max(sourceTerm, pulled.term());
        pulled.entries().forEach(tables::apply);
        PeerMessage.Part part = pulled.part();
        if (part != null) {
            install(part);
        }
        id = context.newId();
        asked = false;
        // A short pause lets entries gather, so that a busy source is not woken for each.
        askAt = context.now() + (cursor == null && tables.applied() >= pulled.applied() ? context.pace.notice() : 0);
        return true;
    }

    void onDeclined(Declined declined) {
        if (declined.id() != id) {
            return;
        }
        if (declined.gone()) {
            LOG.debug("The entries that a fetch needs have left the source's window");
            cursor = FIRST_PART;
            id = context.newId();
        } else {
            source = declined.askInstead();
        }
        asked = false;
        askAt = context.now() + (source == null ? context.pace.urgent() : 0);
    }

    /** Turns to another source if this one is at the address. */
    void abandon(String address) {
        if (address.equals(source)) {
            source = null;
            asked = false;
            askAt = context.now() + context.pace.urgent();
        }
    }

    /** Asks if that is due, and returns when it next has work. */
    long poll() {
        long now = context.now();
        if (now < askAt) {
            return askAt;
        }
        if (source == null || asked) {
            source = chooseSource.get();
        }
        asked = source != null;
        askAt = now + (asked ? context.pace.patience() : context.pace.urgent());
        if (source != null) {
            context.sendTo(
                    source,
                    Lane.CONTROL,
                    new Pull(
                            context.settings.self().address(),
                            id,
                            context.settings.replica(),
                            context.charter() == null ? -1 : context.roster().revision(),
                            tables.epoch(),
                            atFirstPart() ? -1 : tables.applied(),
                            // The tables never go back, even for a new copy.
                            Math.max(atLeast, tables.applied()),
                            cursor));
        }
        return askAt;
    }

    private void install(PeerMessage.Part part) {
        boolean first = atFirstPart();
        if (first) {
            copyBegunAt = context.now();
            LOG.info("Copying the memory tables from {}", source);
        }
        tables.install(part, first);
        cursor = part.next();
        if (cursor == null) {
            LOG.info(
                    "Copied the memory tables in {} ms",
                    Duration.ofNanos(context.now() - copyBegunAt).toMillis());
        }
    }

    private boolean atFirstPart() {
        return cursor != null && cursor.length == 0;
    }
}
