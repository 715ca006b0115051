package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.Resumption;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Standing;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class TicketsTest {
    private static final byte[] SECRET = {1, 2, 3};

    private final Random random = new Random(45);
    private final Tickets tickets = new Tickets(SECRET, 7, "east");

    @Test
    void aTicketIsGoodOnlyWithItsKeyClusterAndBroker() {
        for (int i = 0; i < 500; i++) {
            Resumption resumption = resumption();
            String ticket = tickets.issue(resumption);
            assertThat(new Tickets(SECRET, 7, "east").redeem(ticket)).contains(resumption);
            assertThat(List.of(
                            new Tickets(new byte[] {1}, 7, "east"),
                            new Tickets(SECRET, 8, "east"),
                            new Tickets(SECRET, 7, "west")))
                    .allMatch(other -> other.redeem(ticket).isEmpty());
        }
    }

    @Test
    void anyChangeSpoilsATicket() {
        for (int i = 0; i < 5000; i++) {
            String ticket = tickets.issue(resumption());
            int from = random.nextInt(ticket.length());
            int to = random.nextBoolean() ? from + 1 : random.nextInt(from, ticket.length() + 1);
            String changed = ticket.substring(0, from) + text(2) + ticket.substring(to);
            assertThat(tickets.redeem(changed).isPresent()).as(changed).isEqualTo(changed.equals(ticket));
        }
    }

    private Resumption resumption() {
        Standing standing = new Standing(
                text(20),
                text(20),
                Version.parse(random.nextInt(1, 99) + "." + random.nextInt(1 << 30)),
                random.nextBoolean(),
                new Claimant(text(9), random.nextBoolean()));
        return new Resumption(
                standing,
                Set.copyOf(List.of(text(3), text(3), text(3)).subList(0, random.nextInt(4))),
                random.nextBoolean() ? null : text(9),
                random.nextBoolean() ? null : text(9),
                random.nextLong(),
                text(64),
                random.nextBoolean() ? null : new Version(random.nextInt(1, 99), random.nextInt(1 << 30)),
                random.nextLong());
    }

    private String text(int most) {
        StringBuilder text = new StringBuilder();
        random.ints(random.nextInt(most + 1), 0, 12).forEach(i -> text.append("ABab09-_=\0é字".charAt(i)));
        return text.toString();
    }
}
