package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@link Sessions}. Its sets hold the brokers' names in the form of {@link #item}.
 *
 * @param current the brokers that may have a session which no clean start has ended
 * @param stale those that a clean start has marked
 * @param stamped those whose session has a {@link SessionStamp}. One that lacks it there is another, later session
 * @param user whose the sessions are. Null if none counts, or if no broker has said
 * @param isHeir whether that user has kept a session while it was entitled to the ID, and so has those of earlier users too
 * @param finding the {@linkplain SessionStamp#owner owner} of a session that an audit has found, if that is not {@code user}
 * @param begunAt when the device last came to a store from another, or from none
 * @param cleanStarts those that ended sessions. The rows of release 0.6 have marks, but none of these
 * @param last the broker where the device last connected. Null if there is one holder, or if it is unknown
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

    static final String NO_BROKER = "\0";

    /** As {@code last}, it says that the device has left every broker of the row. */
    static final String NOWHERE = item(NO_BROKER);

    /** The last clean start that ended a session. */
    @Nullable
    Moment endedAt() {
        return cleanStarts.isEmpty() ? null : cleanStarts.last().began();
    }

    /** That of the device's last move, or {@link Version#ZERO} if it is unknown. */
    Version movedAt(long presentCluster) {
        return begunAt != null && begunAt.cluster() == presentCluster ? begunAt.version() : Version.ZERO;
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

    List<String> brokers() {
        return names(current);
    }

    List<String> staleBrokers() {
        return names(stale);
    }

    List<String> othersThan(Collection<String> store) {
        return names(minus(current, items(store)));
    }

    /** Those among which the device last connected. */
    List<String> lastBrokers() {
        return names(last == null ? current : Set.of(last));
    }

    /** Whether the device is known to have been nowhere else since it was in the store that these brokers share. */
    boolean isHome(Collection<String> store) {
        return store.containsAll(lastBrokers());
    }

    /** Whether a session began after all that a restored row knows, in the time that its backup lacks. */
    boolean predates(Moment began, History present) {
        return !present.has(began)
                && !began.equals(Moment.BEFORE_ALL)
                && (begunAt == null || begunAt.isBefore(began, present.cluster()));
    }

    /** Whether its device has connected since the last restore. Until then the ID may have gone to another user, in the time that the backup lacks. */
    boolean isConfirmedIn(History present) {
        return present.has(begunAt) || present.has(endedAt());
    }

    /** Whether it has this user for the ID's owner, or for the last one. */
    boolean names(String asker) {
        return asker.equals(user)
                || SessionStamp.ownerFor(asker).equals(finding)
                || (!cleanStarts.isEmpty() && cleanStarts.last().isOf(asker));
    }

    /** Whether a clean start has ended the session in the store that these brokers share. */
    boolean ends(@Nullable SessionStamp session, Collection<String> store, long presentCluster) {
        if (session != null && !cleanStarts.isEmpty()) {
            return cleanStarts.end(session, presentCluster);
        }
        return store.stream().anyMatch(broker -> isStaleOn(broker) && (session != null || !isStampedOn(broker)));
    }

    /** With brokers that may have sessions which no admission has seen. A stale session stays so, and so does the live one. */
    Holders withAll(Collection<String> brokers) {
        if (brokers.isEmpty()) {
            return this;
        }
        Set<String> unseen = minus(items(brokers), stale);
        boolean hasLiveOne = last == null && user != null && current.size() == 1 && !current.containsAll(unseen);
        return new Holders(
                plus(current, unseen),
                stale,
                minus(stamped, unseen),
                user,
                isHeir,
                finding,
                begunAt,
                cleanStarts,
                hasLiveOne ? current.iterator().next() : last);
    }

    /** With a stamped session that this broker has. A restore may have left the row with no user, and then another may have come. */
    Holders afterFinding(String broker, SessionStamp session, History present) {
        Set<String> own = Set.of(item(broker));
        boolean counts = !ends(session, List.of(broker), present.cluster());
        Holders unmarked = counts ? afterDiscarding(List.of(broker)) : this;
        Holders listed = unmarked.has(broker) ? unmarked : unmarked.withAll(List.of(broker));
        // The stamp of a session with no owner has the time of its broker's join, and not that of a connection.
        boolean isLatest = counts && !session.isOwnerless() && predates(session.began(), present);
        boolean isOwnerNew = user == null
                ? finding == null || (!session.isOwnerless() && !hasLaterFinding(session, present.cluster()))
                : !session.isOwnerless() && !session.isOf(user) && isForgotten(broker, session.began(), present);
        // Nobody else got a stamp while the row's user still had its claim.
        boolean hasChangedHands = isLatest && isOwnerNew;
        return new Holders(
                listed.current,
                listed.stale,
                plus(stamped, own),
                hasChangedHands ? null : user,
                isHeir && !hasChangedHands,
                counts && isOwnerNew ? session.owner() : finding,
                isLatest ? session.began() : begunAt,
                cleanStarts,
                isLatest ? item(broker) : listed.last);
    }

    private boolean hasLaterFinding(SessionStamp session, long presentCluster) {
        return !SessionStamp.NOBODY.equals(finding)
                && begunAt != null
                && session.began().isBefore(begunAt, presentCluster);
    }

    /**
     * Whether another user's session may have had the ID in the time that a backup lacks. Any other stamp of another user is that of a
     * client which was then refused, or of a former owner.
     */
    private boolean isForgotten(String broker, Moment began, History present) {
        return present.has(begunAt) ? !present.has(began) && !isHeir && !isStampedOn(broker) : predates(began, present);
    }

    /** Whether a session has gone to this user, whoever began it. */
    boolean hasGoneTo(String asker, SessionStamp session, History present) {
        return isHeir && asker.equals(user) && present.has(session.began());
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

    /** Like {@link #without}, but if the broker does have a session, it must discard that. It could not tell whose that is. */
    Holders afterGivingUpOn(String broker) {
        Holders rest = without(broker);
        return new Holders(
                rest.current,
                plus(rest.stale, Set.of(item(broker))),
                rest.stamped,
                rest.user,
                rest.isHeir,
                rest.finding,
                begunAt,
                cleanStarts,
                last);
    }

    /**
     * After a clean start on one of the brokers that share a store. Those stay listed, since the client may yet leave before their
     * session is discarded.
     */
    Holders afterCleanStart(
            Collection<String> store, Moment at, boolean beginsAnother, Claimant asker, boolean inherits) {
        Set<String> own = items(store);
        Set<String> marked = minus(current, own);
        boolean endsOwn =
                !beginsAnother && (user != null || finding != null || (cleanStarts.isEmpty() && !current.isEmpty()));
        if (marked.isEmpty() && !endsOwn && (stale.isEmpty() || !cleanStarts.fallShortOf(asker))) {
            return this;
        }
        // A mark with no time has ended its session, whoever's that is.
        CleanStarts starts = cleanStarts.isEmpty() && !stale.isEmpty()
                ? CleanStarts.forEverybody(at)
                : cleanStarts.and(at, asker, inherits);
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

    /** With a session on this broker. */
    Holders afterKeeping(String broker, Claimant owner, Moment at, boolean hasStamp) {
        Set<String> own = Set.of(item(broker));
        return new Holders(
                plus(current, own),
                stale,
                hasStamp ? plus(stamped, own) : minus(stamped, own),
                owner.user(),
                owner.isEntitled() || (isHeir && owner.user().equals(user)),
                findingBesides(owner),
                has(broker) && user != null ? begunAt : at,
                cleanStarts,
                last);
    }

    /**
     * After a connection to the first of these brokers. What a restored row says of the last move may be out of date, so it is said again.
     *
     * @param wasHome whether the device's last connection was to one of them too
     */
    Holders afterConnecting(List<String> store, boolean wasHome, Moment at, History present) {
        String own = item(store.get(0));
        boolean isAlone = minus(current, Set.of(own)).isEmpty();
        boolean isMove = !wasHome || (begunAt == null ? !isAlone : !present.has(begunAt));
        String now = isAlone && (last == null || !wasHome) ? null : own;
        return new Holders(current, stale, stamped, user, isHeir, finding, isMove ? at : begunAt, cleanStarts, now);
    }

    private @Nullable String findingBesides(Claimant asker) {
        return finding == null
                        || finding.equals(SessionStamp.NOBODY)
                        || asker.isEntitled()
                        || finding.equals(SessionStamp.ownerFor(asker.user()))
                ? null
                : finding;
    }

    /** A name may have commas and spaces. */
    private static String item(String broker) {
        return URLEncoder.encode(broker, UTF_8);
    }

    private static List<String> names(Set<String> items) {
        return items.stream()
                .sorted()
                .map(item -> URLDecoder.decode(item, UTF_8))
                .toList();
    }

    private static Set<String> items(Collection<String> brokers) {
        return brokers.stream().map(Holders::item).collect(Collectors.toSet());
    }

    private static Set<String> plus(Set<String> some, Set<String> others) {
        Set<String> all = new TreeSet<>(some);
        all.addAll(others);
        return all;
    }

    private static Set<String> minus(Set<String> all, Set<String> some) {
        Set<String> rest = new TreeSet<>(all);
        rest.removeAll(some);
        return rest;
    }
}
