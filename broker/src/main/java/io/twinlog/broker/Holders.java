package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.registry.Claimant;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@link Sessions}. Its sets hold the brokers' names in the form of {@link #item}.
 *
 * @param current the brokers whose stored sessions may still count
 * @param stale those that a clean start has marked
 * @param stamped those whose session has a {@link SessionStamp} inside it. One that lacks it there is another, later session
 * @param user whose the sessions are. Null if none counts, or if no broker has said
 * @param isHeir whether that user has kept a session while it was entitled to the ID, and so has those of earlier users too
 * @param finding the {@linkplain SessionStamp#owner owner} of a session that an audit has found, if that is not {@code user}
 * @param begunAt when a broker was last added to those that count
 * @param cleanStarts those that ended sessions. A broker of release 0.6 erases them when it writes, as it does the five before
 * @param last where the device last connected, if it may have left a session on another broker. Release 0.6 erases this too
 */
record Holders(
        Set<String> current,
        Set<String> stale,
        Set<String> stamped,
        @Nullable String user,
        boolean isHeir,
        @Nullable String finding,
        @Nullable Moment begunAt,
        CleanStarts cleanStarts,
        @Nullable String last) {
    static final Holders NONE =
            new Holders(Set.of(), Set.of(), Set.of(), null, false, null, null, CleanStarts.NONE, null);

    /** The last clean start that ended a session. */
    @Nullable
    Moment endedAt() {
        return cleanStarts.isEmpty() ? null : cleanStarts.last().began();
    }

    boolean isEmpty() {
        return current.isEmpty() && stale.isEmpty();
    }

    boolean has(String broker) {
        return current.contains(item(broker)) || isStaleOn(broker);
    }

    boolean isStaleOn(String broker) {
        return stale.contains(item(broker));
    }

    boolean isStampedOn(String broker) {
        return stamped.contains(item(broker));
    }

    /** @param startsCleanOn the broker of a clean start that counts too, or null */
    List<String> staleBrokers(@Nullable String startsCleanOn) {
        Set<String> marked = startsCleanOn == null ? stale : plus(stale, minus(current, Set.of(item(startsCleanOn))));
        return marked.stream().map(item -> URLDecoder.decode(item, UTF_8)).toList();
    }

    /** Whether a clean start has ended the session in the store that these brokers share. */
    boolean ends(@Nullable SessionStamp session, Collection<String> store, long presentCluster) {
        if (session != null && !cleanStarts.isEmpty()) {
            return cleanStarts.end(session, presentCluster);
        }
        return store.stream().anyMatch(broker -> isStaleOn(broker) && (session != null || !isStampedOn(broker)));
    }

    Holders with(String broker) {
        return withAll(Set.of(item(broker)));
    }

    /** With brokers that may have sessions which no admission has seen. A stale session stays so. */
    Holders withAll(Set<String> items) {
        if (items.isEmpty()) {
            return this;
        }
        Set<String> unseen = minus(items, stale);
        return new Holders(
                plus(current, unseen),
                stale,
                minus(stamped, unseen),
                user,
                isHeir,
                finding,
                begunAt,
                cleanStarts,
                last);
    }

    /** With the owner of a session that this broker has. A restore or a broker of 0.6 may have left the row with no user, and then another may have come. */
    Holders afterFinding(String broker, String stamp, long presentCluster) {
        return SessionStamp.parse(stamp)
                .filter(session ->
                        user == null || (!session.isOf(user) && isForgotten(session.began(), presentCluster)))
                .filter(session -> !ends(session, List.of(broker), presentCluster))
                .map(session ->
                        new Holders(current, stale, stamped, user, isHeir, session.owner(), begunAt, cleanStarts, last))
                .orElse(this);
    }

    private boolean isForgotten(Moment began, long presentCluster) {
        return began.cluster() != presentCluster
                || (!isHeir && begunAt != null && began.isBefore(begunAt, presentCluster));
    }

    /** Whether a session has gone to this user, whoever began it. */
    boolean hasGoneTo(String asker, SessionStamp session, long presentCluster) {
        return isHeir && asker.equals(user) && session.began().cluster() == presentCluster;
    }

    Holders without(String broker) {
        if (!has(broker)) {
            return this;
        }
        Set<String> gone = Set.of(item(broker));
        Set<String> rest = minus(current, gone);
        return new Holders(
                rest,
                minus(stale, gone),
                minus(stamped, gone),
                rest.isEmpty() ? null : user,
                isHeir && !rest.isEmpty(),
                null,
                begunAt,
                cleanStarts,
                last);
    }

    /**
     * After a clean start on one of the brokers that share a store. Those stay listed, since the client may yet leave before their
     * session is discarded.
     */
    Holders afterCleanStart(Collection<String> store, Moment at, boolean beginsAnother, Claimant asker) {
        Set<String> own = items(store);
        Set<String> marked = minus(current, own);
        boolean endsOwn = !beginsAnother && (user != null || finding != null);
        if (marked.isEmpty() && !endsOwn && (stale.isEmpty() || !cleanStarts.fallShortOf(asker))) {
            return this;
        }
        // A mark with no time has ended its session, whoever's that is.
        CleanStarts starts =
                cleanStarts.isEmpty() && !stale.isEmpty() ? CleanStarts.forEverybody(at) : cleanStarts.and(at, asker);
        return new Holders(
                minus(current, marked),
                plus(stale, marked),
                minus(stamped, own),
                null,
                false,
                findingBesides(asker),
                begunAt,
                starts,
                last);
    }

    /** As if no clean start since this moment had marked the broker. The other marks stay, and go for their sessions by name. */
    Holders afterOverruling(String broker, String owner, Moment admittedAt) {
        Moment endedAt = endedAt();
        if (!isStaleOn(broker) || endedAt == null || !admittedAt.isBefore(endedAt, admittedAt.cluster())) {
            return this;
        }
        Set<String> own = Set.of(item(broker));
        return new Holders(
                plus(current, own), minus(stale, own), stamped, owner, false, finding, begunAt, CleanStarts.NONE, last);
    }

    Holders afterDiscarding(Collection<String> brokers) {
        Set<String> marked = minus(stale, items(brokers));
        return new Holders(
                current,
                marked,
                minus(stamped, minus(stale, marked)),
                user,
                isHeir,
                finding,
                begunAt,
                cleanStarts,
                last);
    }

    /** With a session on this broker, unless that has yet to discard a stale one. */
    Holders afterKeeping(String broker, Claimant owner, Moment at, boolean hasStampInside) {
        if (isStaleOn(broker)) {
            return this;
        }
        Set<String> own = Set.of(item(broker));
        return new Holders(
                plus(current, own),
                stale,
                hasStampInside ? plus(stamped, own) : minus(stamped, own),
                owner.user(),
                owner.isEntitled() || (isHeir && owner.user().equals(user)),
                findingBesides(owner),
                has(broker) && user != null ? begunAt : at,
                cleanStarts,
                last);
    }

    /** Whether the device's last connection was to a broker that does not share this store. */
    boolean wasLastOutside(Collection<String> store) {
        return last != null && !items(store).contains(last);
    }

    /** After a connection to the first of these brokers. One with its stamps inside never asks where a device has been. */
    Holders afterConnecting(List<String> store) {
        Set<String> left = minus(minus(current, items(store)), stamped);
        String now = left.isEmpty() ? null : last == null || wasLastOutside(store) ? item(store.get(0)) : last;
        return new Holders(current, stale, stamped, user, isHeir, finding, begunAt, cleanStarts, now);
    }

    private @Nullable String findingBesides(Claimant asker) {
        return finding == null || asker.isEntitled() || finding.equals(SessionStamp.ownerFor(asker.user()))
                ? null
                : finding;
    }

    /** A name may have commas and spaces. */
    private static String item(String broker) {
        return URLEncoder.encode(broker, UTF_8);
    }

    private static Set<String> items(Collection<String> brokers) {
        return brokers.stream().map(Holders::item).collect(Collectors.toSet());
    }

    private static Set<String> plus(Set<String> some, Set<String> others) {
        Set<String> all = new HashSet<>(some);
        all.addAll(others);
        return all;
    }

    private static Set<String> minus(Set<String> all, Set<String> some) {
        Set<String> rest = new HashSet<>(all);
        rest.removeAll(some);
        return rest;
    }
}
