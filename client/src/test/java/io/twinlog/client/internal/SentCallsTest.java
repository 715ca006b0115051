package io.twinlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SentCallsTest {
    private static Call numbered(long sequence) {
        Call call = new Call(new Command.ReadSchema(), null, false, new Call.Terms(0, 0, 0, null, Call.Terms.ALWAYS)) {
            @Override
            protected void done(Reply.Done done, ColumnNames names) {}

            @Override
            protected void failed(Reply.Failed failed) {}
        };
        call.sequence = sequence;
        return call;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100, 1_000_000})
    void itAgreesWithASortedMapWhateverTheGapsBetweenNumbers(int longestGap) {
        Random random = new Random(longestGap);
        SentCalls calls = new SentCalls();
        TreeMap<Long, Call> model = new TreeMap<>();
        long last = 0;
        for (int step = 0; step < 20_000; step++) {
            boolean filling = step / 1000 % 2 == 0;
            if (random.nextInt(10) < (filling ? 6 : 3)) {
                last += random.nextInt(20) == 0 ? 1 + random.nextInt(longestGap) : 1;
                model.put(last, numbered(last));
                calls.add(model.get(last));
            } else {
                long near = last + 2 - random.nextLong(random.nextBoolean() ? 30 : last + 1);
                Long held = model.ceilingKey(near);
                long sequence = held == null || random.nextInt(5) == 0 ? near : held;
                assertThat(calls.remove(sequence)).isSameAs(model.remove(sequence));
            }
            long bound = random.nextLong(last + 2);
            assertThat(calls.size()).isEqualTo(model.size());
            assertThat(calls.below(bound, 50))
                    .isEqualTo(model.headMap(bound).values().stream().limit(50).toList());
        }
    }
}
