package io.twinlog.core.cluster.memory;

import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.messages.PeerMessage;
import io.twinlog.core.cluster.messages.PeerMessage.Declined;
import io.twinlog.core.cluster.messages.PeerMessage.Place;
import io.twinlog.core.cluster.messages.PeerMessage.Pull;
import io.twinlog.core.cluster.messages.PeerMessage.Pulled;
import io.twinlog.core.port.Lane;
import io.twinlog.core.port.NodeLog;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Pulls from another node into the memory tables. A copy comes in parts, each with the entries that were applied since the
 * last, so it finishes under any churn that the node could follow, and can change source half way.
 */
public final class MemoryFetch {
    private static final Logger LOG = NodeLog.of(MemoryFetch.class);

    private final Context context;
    private final EpochTables tables;
    private final Supplier<@Nullable String> chooseSource;
    private final long atLeast;
    private @Nullable String source;
    private Place place;
    private long stream;
    private int taken;
    private long askAt;
    private boolean asked;
    private long sourceTerm;
    private long copyBegunAt;

    /** @param atLeast the lowest index at which a copy is of use */
    public MemoryFetch(
            Context context, EpochTables tables, Supplier<@Nullable String> chooseSource, Place from, long atLeast) {
        this.context = context;
        this.tables = tables;
        this.chooseSource = chooseSource;
        this.atLeast = atLeast;
        this.place = from;
    }

    public boolean copying() {
        return place.cursor() != null;
    }

    public long sourceTerm() {
        return sourceTerm;
    }

    public @Nullable String source() {
        return source;
    }

    /** Returns whether it fitted. */
    public boolean onPulled(Pulled pulled) {
        PeerMessage.Part part = pulled.part();
        if (pulled.epoch() != tables.epoch()
                || !pulled.from().sameAs(place)
                || (part != null && part.position().index() < lowestUseful())) {
            return false;
        }
        sourceTerm = Math.max(sourceTerm, pulled.term());
        pulled.entries().forEach(tables::apply);
        if (part != null) {
            install(part);
        }
        place = new Place(tables.applied(), part == null ? place.cursor() : part.next());
        taken++;
        asked = false;
        askAt = context.now();
        if (!copying()) {
            // A short pause lets entries gather, so that a busy source is not woken for each.
            restart(tables.applied() >= pulled.applied() ? context.pace.notice() : 0);
        }
        return true;
    }

    public void onDeclined(Declined declined) {
        if (declined.stream() != stream) {
            return;
        }
        if (declined.gone()) {
            LOG.debug("The entries that a fetch needs have left the source's window");
            place = Place.START_OF_COPY;
        } else {
            source = declined.askInstead();
        }
        restart(source == null ? context.pace.urgent() : 0);
    }

    /** Turns to another source if this one is at the address. */
    public void abandon(String address) {
        if (address.equals(source)) {
            changeSource();
        }
    }

    public void changeSource() {
        source = null;
        restart(context.pace.urgent());
    }

    public void askAgain() {
        restart(0);
    }

    /** Asks if that is due, and returns when it next has work. */
    public long poll() {
        long now = context.now();
        if (now < askAt) {
            return askAt;
        }
        if (source == null || asked) {
            source = chooseSource.get();
            restart(0);
        }
        asked = source != null;
        askAt = now + (asked ? context.pace.patience() : context.pace.urgent());
        if (source != null) {
            long revision = context.charter() == null ? -1 : context.roster().revision();
            context.sendTo(
                    source,
                    Lane.CONTROL,
                    new Pull(
                            context.settings.self().address(),
                            stream,
                            taken,
                            context.settings.replica(),
                            revision,
                            tables.epoch(),
                            lowestUseful(),
                            place,
                            context.levels.highestWithPullers()));
        }
        return askAt;
    }

    /** The tables never go back, even for a new copy. */
    private long lowestUseful() {
        return Math.max(atLeast, tables.applied());
    }

    private void restart(long pause) {
        stream = context.newId();
        taken = 0;
        asked = false;
        askAt = context.now() + pause;
    }

    private void install(PeerMessage.Part part) {
        boolean first = place.after() < 0;
        if (first) {
            copyBegunAt = context.now();
            LOG.info("Copying the memory tables from {}", source);
        }
        tables.install(part, first);
        if (part.next() == null) {
            LOG.info(
                    "Copied the memory tables in {} ms",
                    Duration.ofNanos(context.now() - copyBegunAt).toMillis());
        }
    }
}
