package io.twinlog.cluster.membership;

import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Testimony;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns the nodes' testimonies into stretches of our own time in which a seat was certainly not up. A death alone is not
 * enough, because a successor that we never heard of may have taken the seat. But it takes a majority of the voters to
 * admit a successor. So the seat was still vacant when so many voters said that they knew of no change that the others
 * were too few to have made one.
 */
final class SeatDowntime {
    record Vacancy(String seat, long from, long until) {}

    /** @param madeAfter a time of ours before which it was not made */
    private record Statement(Member witness, Testimony testimony, long madeAfter) {}

    private final ClusterContext context;
    private final Peers peers;
    private final Map<Member, Long> knownDeadSince = new HashMap<>();

    SeatDowntime(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    List<Vacancy> find(Testimony own) {
        List<Statement> statements = Stream.concat(
                        Stream.of(new Statement(context.process, own, context.now())),
                        peers.present().stream()
                                .filter(Peer::inOurEpoch)
                                .filter(peer -> peer.standing().revision()
                                        == context.config().revision())
                                .map(peer -> new Statement(
                                        peer.process(), peer.report().testimony(), peer.answeredAfter())))
                .sorted(Comparator.comparingLong(Statement::madeAfter).reversed())
                .toList();
        noteDeaths(statements);
        List<Vacancy> downtime = new ArrayList<>();
        statements.stream()
                .map(statement -> statement.testimony().voters())
                .distinct()
                .forEach(voters -> addVacancies(voters, unchangedUntil(voters, statements), downtime));
        return downtime;
    }

    /** One witness is enough, unless anyone still hears the process. */
    private void noteDeaths(List<Statement> statements) {
        Set<Member> dead = new HashSet<>();
        statements.forEach(statement -> dead.addAll(statement.testimony().dead()));
        statements.forEach(statement -> statement.testimony().heard().forEach(dead::remove));
        knownDeadSince.keySet().retainAll(dead);
        dead.forEach(process -> knownDeadSince.putIfAbsent(process, context.now()));
    }

    private void addVacancies(List<Member> voters, long until, List<Vacancy> downtime) {
        for (Member voter : voters) {
            long from = isNobody(voter) ? Peer.NEVER : knownDeadSince.getOrDefault(voter, Long.MAX_VALUE);
            if (from < until) {
                downtime.add(new Vacancy(voter.seat(), from, until));
            }
        }
    }

    /**
     * The latest time at which no successor of these voters can have been up. A change that none of the witnesses holds
     * cannot have begun, and one that some of them hold cannot have been completed.
     */
    private static long unchangedUntil(List<Member> voters, List<Statement> statements) {
        List<Statement> agreeing = statements.stream()
                .filter(statement -> statement.testimony().voters().equals(voters))
                .toList();
        // The voter that is replaced takes no part, since it is dead before its successor starts.
        long notBegunUntil = blockedUntil(voters, Math.max(1, countNobodies(voters)), agreeing);
        return agreeing.stream()
                .map(statement -> statement.testimony().newest())
                .filter(Configuration::isJoint)
                .mapToLong(change -> blockedUntil(change.voters(), countNobodies(change.voters()), agreeing))
                .reduce(notBegunUntil, Math::min);
    }

    /** The latest time after which so many of the voters spoke that the rest are no majority. The newest come first. */
    private static long blockedUntil(List<Member> voters, long absent, List<Statement> statements) {
        long rest = voters.size() - absent;
        for (Statement statement : statements) {
            if (voters.contains(statement.witness()) && --rest <= voters.size() / 2) {
                return statement.madeAfter();
            }
        }
        return Peer.NEVER;
    }

    private static long countNobodies(List<Member> voters) {
        return voters.stream().filter(SeatDowntime::isNobody).count();
    }

    private static boolean isNobody(Member voter) {
        return voter.equals(ClusterConfig.dead(voter.seat()));
    }
}
