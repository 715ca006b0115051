package io.twinlog.raft;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Who votes. Learners are not listed: they are the current leader's own business.
 *
 * @param outgoing the previous voters while a change is under way, when every decision needs both majorities
 */
public record Configuration(List<Member> voters, List<Member> outgoing) {
    /** What a learner holds until the log tells it more. */
    public static final Configuration UNKNOWN = of(List.of());

    public Configuration {
        voters = voters.stream().sorted().toList();
        outgoing = outgoing.stream().sorted().toList();
    }

    public static Configuration of(List<Member> voters) {
        return new Configuration(voters, List.of());
    }

    public boolean isJoint() {
        return !outgoing.isEmpty();
    }

    public boolean contains(Member member) {
        return voters.contains(member) || outgoing.contains(member);
    }

    /** The voters of both sets, in order. */
    public List<Member> members() {
        return isJoint()
                ? Stream.concat(voters.stream(), outgoing.stream())
                        .distinct()
                        .sorted()
                        .toList()
                : voters;
    }

    public boolean hasQuorum(Predicate<Member> agrees) {
        return quorumValue(member -> agrees.test(member) ? 1 : 0) == 1;
    }

    /** The highest value that a majority of each set has reached. */
    long quorumValue(ToLongFunction<Member> value) {
        long reached = majorityValue(voters, value);
        return isJoint() ? Math.min(reached, majorityValue(outgoing, value)) : reached;
    }

    private static long majorityValue(List<Member> members, ToLongFunction<Member> value) {
        if (members.isEmpty()) {
            return 0;
        }
        long[] values = new long[members.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = value.applyAsLong(members.get(i));
        }
        Arrays.sort(values);
        return values[(values.length - 1) / 2];
    }
}
