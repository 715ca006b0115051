package io.twinlog.cluster.messages;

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
import io.twinlog.cluster.messages.PeerMessage.LargeProbe;
import io.twinlog.cluster.messages.PeerMessage.LinkTrial;
import io.twinlog.cluster.messages.PeerMessage.News;
import io.twinlog.cluster.messages.PeerMessage.OrderReply;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.cluster.messages.PeerMessage.Probe;
import io.twinlog.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.cluster.messages.PeerMessage.Pull;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.PeerMessage.Stripe;
import io.twinlog.cluster.messages.PeerMessage.WarmUp;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * The wire format between nodes: the sender's feature level, the cluster's id, the sender's name, a kind, and that kind's
 * fields. Bytes after the last known field are ignored, so a later release may add fields there that older nodes can do
 * without.
 */
public final class PeerCodec {
    /** @param clusterId zero from a node that belongs to none yet */
    public record Envelope(int level, long clusterId, String from, PeerMessage message) {}

    private static final int CONSENSUS = 0;
    private static final int BEACON = 1;
    private static final int ENGINE_NOTE = 2;
    private static final int PULL = 3;
    private static final int PULLED = 4;
    private static final int DECLINED = 5;
    private static final int NEWS = 6;
    private static final int CHECKPOINT_PULL = 7;
    private static final int CHECKPOINT_PART = 8;
    private static final int DECLARE_LOST = 9;
    private static final int CHANGE_SEATS = 10;
    private static final int ORDER_REPLY = 11;
    private static final int WARM_UP = 12;
    private static final int PROBE = 13;
    private static final int PROBE_REPLY = 14;
    private static final int LARGE_PROBE = 15;
    private static final int LINK_TRIAL = 16;
    private static final int STRIPED_PULL = 17;
    private static final int STRIPED_PULLED = 18;
    private static final int BAD_CHECKPOINT = 19;
    private static final int COMPUTING = 20;
    /** From feature level 7: another whole message. */
    private static final int COMPRESSED = 30;

    private PeerCodec() {}

    public static List<ByteBuffer> encode(int level, long clusterId, String from, PeerMessage message) {
        PartsWriter parts = new PartsWriter();
        ByteSink out = writeHeader(level, clusterId, from, parts.sink());
        switch (message) {
            case Consensus m -> {
                out.writeByte(CONSENSUS)
                        .writeVarLong(m.epoch())
                        .writeLong(m.fromId())
                        .writeLong(m.toId());
                RaftCodec.write(m.message(), parts);
            }
            case Beacon m -> {
                out.writeByte(BEACON).writeString(m.fromAddress()).writeString(m.toSeat());
                out.writeLong(m.process())
                        .writeLong(m.sentAt())
                        .writeLong(m.echoProcess())
                        .writeLong(m.echoAt());
                out.writeLong(m.witnessedBoot()).writeBytes(m.report());
                m.lineage().write(out);
            }
            case EngineNote m -> {
                out.writeByte(ENGINE_NOTE).writeString(m.fromAddress()).writeVarLong(m.epoch());
                parts.writeOptionalBytes(m.content());
            }
            case Pull m -> {
                out.writeByte(m.place().stripe().count() == 1 ? PULL : STRIPED_PULL)
                        .writeString(m.fromAddress())
                        .writeLong(m.stream())
                        .writeVarLong(m.taken());
                out.writeBoolean(m.replica())
                        .writeLong(m.revision())
                        .writeVarLong(m.epoch())
                        .writeVarLong(m.atLeast());
                writePlace(m.place(), out);
                out.writeByte(m.highestLevel());
                if (m.insists() || m.epochPrint() != 0 || ToldSilence.takesRoom(m.silence())) {
                    out.writeBoolean(m.insists()).writeLong(m.epochPrint());
                    ToldSilence.write(m.silence(), out);
                }
            }
            case Pulled m -> writePulled(m, parts);
            case Declined m -> {
                out.writeByte(DECLINED).writeLong(m.stream()).writeBoolean(m.gone());
                Optionals.write(m.askInstead(), PeerCodec::writeString, out);
            }
            case News m -> {
                m.bootstrapConfig().write(out.writeByte(NEWS));
                m.config().write(out);
                out.writeVarLong(m.racks().size());
                m.racks().forEach((seat, rack) -> out.writeString(seat).writeString(rack));
            }
            case CheckpointPull m ->
                out.writeByte(CHECKPOINT_PULL)
                        .writeLong(m.id())
                        .writeVarLong(m.atLeast())
                        .writeVarLong(m.part())
                        .writeRaw(m.resumeAt());
            case CheckpointPart m -> {
                out.writeByte(CHECKPOINT_PART)
                        .writeLong(m.id())
                        .writeVarLong(m.part())
                        .writeVarLong(m.term());
                parts.writeOptionalBytes(m.content());
            }
            case DeclareLost m -> {
                out.writeByte(DECLARE_LOST)
                        .writeLong(m.id())
                        .writeVarLong(m.epoch())
                        .writeList(m.seats(), PeerCodec::writeString);
                if (m.epochAbove() != 0) {
                    out.writeVarLong(m.epochAbove());
                }
            }
            case ChangeSeats m -> {
                out.writeByte(CHANGE_SEATS)
                        .writeLong(m.id())
                        .writeList(m.from(), PeerCodec::writeString)
                        .writeList(m.seats(), Seat::write);
                if (!m.staying().isEmpty()) {
                    out.writeList(m.staying(), PeerCodec::writeString);
                }
            }
            case OrderReply m -> {
                out.writeByte(ORDER_REPLY).writeLong(m.id()).writeBoolean(m.finished());
                out.writeBoolean(m.result().done()).writeString(m.result().message());
            }
            case LargeProbe m -> {
                out.writeByte(LARGE_PROBE).writeLong(m.sentAt()).writeBoolean(m.answer());
                out.writeBytes(m.padding());
            }
            case LinkTrial m ->
                out.writeByte(LINK_TRIAL).writeVarLong(m.bytes()).writeVarLong(m.nanos());
            case BadCheckpoint _ -> out.writeByte(BAD_CHECKPOINT);
            case Computing _ -> out.writeByte(COMPUTING);
            case WarmUp _ -> out.writeByte(WARM_UP);
            case Probe m -> {
                out.writeByte(PROBE)
                        .writeLong(m.sentAt())
                        .writeBoolean(m.callsExamination())
                        .writeBoolean(m.sick())
                        .writeBoolean(m.overloaded());
                if (!m.faltering().isEmpty()) {
                    out.writeList(m.faltering(), (seat, to) -> to.writeString(seat));
                }
            }
            case ProbeReply m -> {
                out.writeByte(PROBE_REPLY)
                        .writeLong(m.sentAt())
                        .writeBoolean(m.timed())
                        .writeVarLong(m.awayNanos());
                Optionals.write(m.health(), HealthReport::write, out);
            }
        }
        return parts.finish();
    }

    /** The same, but compressed if that is worth it. */
    public static List<ByteBuffer> encodeCompressed(int level, long clusterId, String from, PeerMessage message) {
        List<ByteBuffer> plain = encode(level, clusterId, from, message);
        int length = PeerNetwork.length(plain);
        if (level < FeatureLevel.RELEASE_0_8 || length < Compression.LEAST_BYTES || length > Compression.MOST_BYTES) {
            return plain;
        }
        ByteSink out = writeHeader(level, clusterId, from, new ByteSink(length));
        Compression.write(PeerNetwork.join(plain), out.writeByte(COMPRESSED));
        return out.size() < length ? List.of(out.asBuffer()) : plain;
    }

    private static ByteSink writeHeader(int level, long clusterId, String from, ByteSink out) {
        return out.writeByte(level).writeLong(clusterId).writeString(from);
    }

    /** Throws {@link MalformedException} for anything but a whole message of a level up to the given one. */
    static Envelope decode(byte[] bytes, int highestLevel) {
        return decode(new ByteSource(bytes), highestLevel);
    }

    public static Envelope decode(ByteSource in, int highestLevel) {
        return decode(in, highestLevel, _ -> PayloadCopier.TO_NEW_ARRAY);
    }

    /**
     * The message shares no array with the source.
     *
     * @param copiers by the epoch of a Raft group, for the entries that it is sent
     */
    public static Envelope decode(ByteSource in, int highestLevel, LongFunction<PayloadCopier> copiers) {
        int level = in.readByte();
        if (level > highestLevel) {
            throw new MalformedException(
                    "it is of feature level " + level + ", and this node follows only up to " + highestLevel);
        }
        try {
            return new Envelope(level, in.readLong(), Seat.checkedName(in.readString()), readMessage(in, copiers));
        } catch (IllegalArgumentException badSeat) {
            throw new MalformedException(String.valueOf(badSeat.getMessage()));
        }
    }

    /** The level at which a message of any release was sent. */
    public static int levelOf(byte[] bytes) {
        return bytes.length == 0 ? 0 : Byte.toUnsignedInt(bytes[0]);
    }

    private static PeerMessage readMessage(ByteSource in, LongFunction<PayloadCopier> copiers) {
        int kind = in.readByte();
        if (kind != COMPRESSED) {
            return readMessage(kind, in, copiers);
        }
        ByteSource inner = new ByteSource(Compression.read(in));
        inner.skip(1 + Long.BYTES);
        var _ = inner.readString();
        return readMessage(inner.readByte(), inner, copiers);
    }

    private static PeerMessage readMessage(int kind, ByteSource in, LongFunction<PayloadCopier> copiers) {
        return switch (kind) {
            case CONSENSUS -> {
                long epoch = in.readVarLong();
                yield new Consensus(
                        epoch, in.readLong(), in.readLong(), RaftCodec.readMessage(in, copiers.apply(epoch)));
            }
            case BEACON ->
                new Beacon(
                        readAddress(in),
                        in.readString(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readLong(),
                        in.readBytes(),
                        Lineage.read(in));
            case ENGINE_NOTE -> new EngineNote(in.readString(), in.readVarLong(), readContent(in));
            case PULL, STRIPED_PULL ->
                new Pull(
                        readAddress(in),
                        in.readLong(),
                        in.readVarInt(),
                        in.readBoolean(),
                        in.readLong(),
                        in.readVarLong(),
                        in.readVarLong(),
                        readPlace(in, kind == STRIPED_PULL),
                        in.readByte(),
                        in.hasRemaining() && in.readBoolean(),
                        in.hasRemaining() ? in.readLong() : 0,
                        ToldSilence.read(in));
            case PULLED, STRIPED_PULLED -> readPulled(in, kind == STRIPED_PULLED);
            case DECLINED -> new Declined(in.readLong(), in.readBoolean(), Optionals.read(in, PeerCodec::readAddress));
            case NEWS -> new News(BootstrapConfig.read(in), ClusterConfig.read(in), readRacks(in));
            case CHECKPOINT_PULL ->
                new CheckpointPull(in.readLong(), in.readVarLong(), in.readVarInt(), in.readRaw(in.remaining()));
            case CHECKPOINT_PART ->
                new CheckpointPart(in.readLong(), in.readVarInt(), in.readVarLong(), in.readOptionalBytes());
            case DECLARE_LOST ->
                new DeclareLost(
                        in.readLong(),
                        in.readVarLong(),
                        in.readList(ByteSource::readString),
                        in.hasRemaining() ? in.readVarLong() : 0);
            case CHANGE_SEATS ->
                new ChangeSeats(
                        in.readLong(),
                        in.readList(ByteSource::readString),
                        Seat.checkedList(in.readList(Seat::read)),
                        in.hasRemaining() ? in.readList(ByteSource::readString) : List.of());
            case ORDER_REPLY ->
                new OrderReply(in.readLong(), in.readBoolean(), new AdminResult(in.readBoolean(), in.readString()));
            case LARGE_PROBE -> new LargeProbe(in.readLong(), in.readBoolean(), in.readBytes());
            case LINK_TRIAL -> new LinkTrial(in.readVarInt(), in.readVarLong());
            case BAD_CHECKPOINT -> new BadCheckpoint();
            case COMPUTING -> new Computing();
            case WARM_UP -> new WarmUp();
            case PROBE ->
                new Probe(
                        in.readLong(),
                        in.readBoolean(),
                        in.readBoolean(),
                        in.readBoolean(),
                        in.hasRemaining() ? in.readList(ByteSource::readString) : List.of());
            case PROBE_REPLY ->
                new ProbeReply(
                        in.readLong(), in.readBoolean(), in.readVarLong(), Optionals.read(in, HealthReport::read));
            default -> throw new MalformedException("no peer message " + kind);
        };
    }

    private static Map<String, String> readRacks(ByteSource in) {
        Map<String, String> racks = new TreeMap<>();
        for (int left = in.readVarInt(); left > 0; left--) {
            racks.put(in.readString(), in.readString());
        }
        return racks;
    }

    private static void writePulled(Pulled pulled, PartsWriter parts) {
        ByteSink out = parts.sink()
                .writeByte(pulled.from().stripe().count() == 1 ? PULLED : STRIPED_PULLED)
                .writeVarLong(pulled.epoch());
        writePlace(pulled.from(), out);
        out.writeVarLong(pulled.term()).writeVarLong(pulled.applied()).writeString(pulled.lockManager());
        out.writeList(pulled.upstream(), PeerCodec::writeString);
        RaftCodec.writeEntries(pulled.entries(), parts);
        Optionals.write(
                pulled.part(),
                (part, sink) -> {
                    RaftCodec.write(part.position(), sink);
                    RaftCodec.write(part.configuration(), sink);
                    parts.writeOptionalBytes(part.content());
                    sink.writeOptionalBytes(part.next());
                },
                out);
    }

    private static Pulled readPulled(ByteSource in, boolean striped) {
        return new Pulled(
                in.readVarLong(),
                readPlace(in, striped),
                in.readVarLong(),
                in.readVarLong(),
                in.readString(),
                in.readList(ByteSource::readString),
                in.readList(RaftCodec::readEntry),
                Optionals.read(in, PeerCodec::readPart));
    }

    private static PeerMessage.Part readPart(ByteSource in) {
        return new PeerMessage.Part(
                RaftCodec.readPosition(in), RaftCodec.readConfiguration(in), readContent(in), in.readOptionalBytes());
    }

    private static void writePlace(Place place, ByteSink out) {
        out.writeLong(place.after()).writeOptionalBytes(place.cursor());
        if (place.stripe().count() > 1) {
            out.writeByte(place.stripe().number()).writeByte(place.stripe().count());
        }
    }

    private static Place readPlace(ByteSource in, boolean striped) {
        return new Place(
                in.readLong(), in.readOptionalBytes(), striped ? new Stripe(in.readByte(), in.readByte()) : Stripe.ALL);
    }

    private static byte[] readContent(ByteSource in) {
        return in.readRaw(in.readVarInt() - 1);
    }

    private static String readAddress(ByteSource in) {
        return Seat.checkedAddress(in.readString());
    }

    private static void writeString(String text, ByteSink out) {
        out.writeString(text);
    }
}
