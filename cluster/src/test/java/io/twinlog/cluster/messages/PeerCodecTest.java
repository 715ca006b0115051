package io.twinlog.cluster.messages;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.messages.PeerMessage.BadCheckpoint;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.PeerMessage.ChangeSeats;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPull;
import io.twinlog.cluster.messages.PeerMessage.Computing;
import io.twinlog.cluster.messages.PeerMessage.Consensus;
import io.twinlog.cluster.messages.PeerMessage.DeclareLost;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.EngineNote;
import io.twinlog.cluster.messages.PeerMessage.News;
import io.twinlog.cluster.messages.PeerMessage.OrderReply;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.cluster.messages.PeerMessage.Pull;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.PeerMessage.WarmUp;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.MalformedException;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Member;
import io.twinlog.raft.Message;
import io.twinlog.raft.Position;
import io.twinlog.raft.Route;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeerCodecTest {
    private static final int LEVEL = FeatureLevel.HIGHEST;
    private static final long USUAL_SILENCE = 400_000_000;
    private static final List<Seat> SEATS = Seat.parseList("n1=a:1,n2=[::1]:2");
    private static final Member MEMBER = new Member("n1", -7);
    private static final Configuration JOINT = new Configuration(List.of(MEMBER), List.of(new Member("n2", 9)));
    private static final Position POSITION = new Position(300, 4);
    private static final BootstrapConfig BOOTSTRAP_CONFIG = new BootstrapConfig(-1, 2, SEATS, List.of(MEMBER), 3, 4);
    private static final ClusterConfig CONFIG = new ClusterConfig(
            5,
            new Epoch(6, JOINT, 7, "why"),
            SEATS,
            SEATS.subList(0, 1),
            List.of(new ClusterConfig.Joiner(MEMBER, new Member("n1", 8))),
            SEATS.subList(1, 2));
    private static final List<Entry> ENTRIES = List.of(
            new Entry(1, 2, null, null),
            new Entry(2, 2, null, JOINT),
            new Entry(3, 2, ByteBuffer.allocate(0), null),
            new Entry(4, 3, ByteBuffer.allocate(3000), null));

    @Test
    void everyMessageSurvivesTheWire() {
        for (PeerMessage message : messages()) {
            assertThat(PeerCodec.decode(encode(message), LEVEL))
                    .usingRecursiveComparison()
                    .withEqualsForType(ByteBuffer::equals, ByteBuffer.class)
                    .isEqualTo(new PeerCodec.Envelope(LEVEL, 11, "n2", message));
        }
    }

    @Test
    void andSurvivesCompressionWhichShrinksALargeOneFromLevelSevenOn() {
        for (PeerMessage message : messages()) {
            byte[] plain = encode(message);
            byte[] compressed = compress(LEVEL, message);
            assertThat(encode(PeerCodec.decode(compressed, LEVEL).message())).isEqualTo(plain);
            assertThat(compressed.length).isLessThanOrEqualTo(plain.length > 2000 ? plain.length / 2 : plain.length);
            assertThat(compress(FeatureLevel.RELEASE_0_7, message)).hasSameSizeAs(plain);
        }
    }

    @Test
    void damageToACompressedMessageThrowsNothingButMalformed() {
        SplittableRandom random = new SplittableRandom(2);
        byte[] whole =
                compress(LEVEL, new PeerMessage.Consensus(1, 2, 3, new Message.Append(1, 2, POSITION, ENTRIES, 3)));
        int refused = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] damaged = Arrays.copyOf(whole, i % 10 == 0 ? 1 + random.nextInt(whole.length) : whole.length);
            damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
            try {
                PeerCodec.decode(damaged, LEVEL);
            } catch (MalformedException expected) {
                refused++;
            }
        }
        assertThat(refused).isPositive();
    }

    private static byte[] compress(int level, PeerMessage message) {
        return PeerNetwork.join(PeerCodec.encodeCompressed(level, 11, "n2", message));
    }

    @Test
    void aReportSurvivesTheWire() {
        assertThat(NodeReport.decode(report().encode())).isEqualTo(report());
    }

    @Test
    void aMessageThatIsCutShortIsRefused() {
        for (PeerMessage message : messages()) {
            byte[] whole = encode(message);
            for (int length = 0; length < whole.length; length++) {
                byte[] cut = Arrays.copyOf(whole, length);
                assertThatExceptionOfType(MalformedException.class).isThrownBy(() -> PeerCodec.decode(cut, LEVEL));
            }
        }
    }

    @Test
    void aMessageOfAHigherLevelIsRefused() {
        assertThatExceptionOfType(MalformedException.class)
                .isThrownBy(() -> PeerCodec.decode(encode(new WarmUp()), LEVEL - 1));
    }

    @Test
    void damageThrowsNothingButMalformed() {
        SplittableRandom random = new SplittableRandom(1);
        int refused = 0;
        for (PeerMessage message : messages()) {
            for (int i = 0; i < 1000; i++) {
                byte[] damaged = encode(message);
                damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
                try {
                    PeerCodec.decode(damaged, LEVEL);
                } catch (MalformedException expected) {
                    refused++;
                }
            }
        }
        assertThat(refused).isPositive();
    }

    private static byte[] encode(PeerMessage message) {
        ByteSink joined = new ByteSink();
        PeerCodec.encode(LEVEL, 11, "n2", message).forEach(joined::writeBuffer);
        return joined.toByteArray();
    }

    private static NodeReport report() {
        NodeState standing =
                new NodeState(1, 2, true, false, true, true, false, false, DiskPhase.COPYING, true, true, false, true);
        DiskReport disk = new DiskReport(
                1, 2, Boots.NONE.attempt(3), POSITION, JOINT, 4, 5, List.of(new Sighting(MEMBER, 6, 7, true, 8)));
        return new NodeReport(
                BOOTSTRAP_CONFIG,
                CONFIG,
                standing,
                disk,
                6,
                true,
                3,
                2,
                new Testimony(JOINT, List.of(MEMBER), List.of()),
                new DiskTestimony(9, DiskTestimony.Trust.OLD, 10, List.of("n1"), List.of("n3")),
                1 << 30,
                "east-1",
                new Vouching(true, true, true, true, 11, List.of(POSITION), 12, 13, true, true),
                Departure.CLAIMED,
                true,
                5_000_000_000L,
                List.of("n4"),
                true,
                new Rivalries(
                        List.of(new Rivalries.Verdict(new Lineage.Mark(18, 19), new Lineage.Mark(14, -15), 2)),
                        List.of(new Lineage.Mark(16, 17))),
                true);
    }

    private static List<PeerMessage> messages() {
        Stream<PeerMessage> raft = Stream.<Message>of(
                        new Message.PreVote(1, POSITION),
                        new Message.PreVoteReply(1, true),
                        new Message.Vote(1, POSITION),
                        new Message.VoteGranted(1),
                        new Message.Append(1, 2, POSITION, ENTRIES, 3),
                        new Message.Commit(1, 2),
                        new Message.Accepted(1, 2, 3),
                        new Message.Rejected(1, 2, 3, 4),
                        new Message.FetchCopy(1, POSITION),
                        new Message.Copying(1, 2),
                        new Message.TakeOver(1),
                        new Message.Relayed(
                                1,
                                MEMBER,
                                POSITION,
                                ENTRIES,
                                2,
                                List.of(new Route(MEMBER, List.of(new Route(MEMBER, List.of()))))),
                        new Message.Forward(1, MEMBER, 2, 3, 4),
                        new Message.ReadQuestion(1, 2),
                        new Message.ReadAnswer(1, 2, 3),
                        new Message.Missing(1, 2))
                .map(message -> new Consensus(5, 6, 7, message));
        Stream<PeerMessage> others = Stream.of(
                new Beacon("a:1", "n1", 1, 2, 3, 4, 5, report().encode(), Lineage.UNKNOWN),
                new EngineNote("a:1", 1, new byte[] {2}),
                new Pull(
                        "a:1",
                        1,
                        2,
                        false,
                        5,
                        3,
                        4,
                        new Place(7, null, new PeerMessage.Stripe(1, 3)),
                        3,
                        false,
                        0,
                        USUAL_SILENCE),
                new Pull("a:1", 1, 2, true, -1, 3, 4, Place.START_OF_COPY, 2, false, 0, USUAL_SILENCE),
                new Pulled(
                        1,
                        new Place(2, null, PeerMessage.Stripe.ALL),
                        3,
                        4,
                        "n1",
                        List.of("n2"),
                        ENTRIES,
                        new PeerMessage.Part(POSITION, JOINT, new byte[2500], new byte[] {1})),
                new Declined(1, true, "b:2"),
                new News(BOOTSTRAP_CONFIG, CONFIG, Map.of("n1", "east-1")),
                new CheckpointPull(1, 2, 3, new byte[0]),
                new BadCheckpoint(),
                new CheckpointPart(1, 2, 3, null),
                new DeclareLost(1, 2, List.of("n1"), 0),
                new ChangeSeats(1, List.of("n1"), SEATS, List.of()),
                new OrderReply(1, true, new AdminResult(false, "no")),
                new PeerMessage.LargeProbe(5, true, new byte[3]),
                new PeerMessage.LinkTrial(5, 6),
                new PeerMessage.Probe(5, true, false, true, List.of()),
                new PeerMessage.ProbeReply(5, true, 7, new HealthReport(1, 2, 3)),
                new PeerMessage.ProbeReply(5, false, 0, null),
                new Computing(),
                new WarmUp());
        return Stream.concat(raft, others).toList();
    }
}
