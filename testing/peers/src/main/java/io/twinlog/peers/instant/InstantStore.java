package io.twinlog.peers.instant;

import io.twinlog.bench.load.Names;
import io.twinlog.client.Twinlog;
import io.twinlog.peers.FramedSocket;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.Wire;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A process in front of one real node. It answers the timed transactions of the wave and the claim from an array, and
 * passes everything else on, such as tables and leases.
 */
public final class InstantStore {
    private final InstantDevices devices;
    private final Twinlog direct;
    private final String ownAddress;
    private final Socket client;
    private final Socket node;
    private final Map<Integer, InstantDevices.Program> programs = new HashMap<>();
    private volatile long epoch;

    private InstantStore(InstantDevices devices, Twinlog direct, Socket client, Socket node) {
        this.direct = direct;
        this.devices = devices;
        this.client = client;
        this.node = node;
        ownAddress = "127.0.0.1:" + client.getLocalPort();
    }

    /** The arguments are its own port, the node's port, the benchmark's seed, and the most client IDs. */
    public static void main(String[] arguments) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        InstantDevices devices = new InstantDevices(
                new Names(Long.parseLong(arguments[2]), Names.SHORTEST_CLIENT_ID, Names.SHORTEST_CLIENT_ID),
                Integer.parseInt(arguments[3]));
        Twinlog direct = Twinlog.connect("127.0.0.1:" + arguments[1]);
        try (direct;
                ServerSocket listener = new ServerSocket(Integer.parseInt(arguments[0]), 2048, loopback)) {
            while (true) {
                InstantStore link = new InstantStore(
                        devices, direct, listener.accept(), new Socket(loopback, Integer.parseInt(arguments[1])));
                Thread.ofPlatform().start(link::serveRequests);
                Thread.ofPlatform().start(link::passReplies);
            }
        }
    }

    private void serveRequests() {

        FrameWriter answers = new FrameWriter();
        FrameWriter passed = new FrameWriter().addMagic();
        ByteSink result = new ByteSink();
        try (node;
                FramedSocket requests = new FramedSocket(client)) {
            client.getInputStream().skipNBytes(Wire.LENGTH_BYTES);
            while (true) {
                for (ByteSource frame = new ByteSource(requests.read()); frame.hasRemaining(); ) {
                    serve(RequestDecoder.read(frame), result, answers, passed);
                }
                flush(passed, node.getOutputStream());
                flush(answers, client.getOutputStream());
            }
        } catch (IOException gone) {
            // One side has hung up, and now the other is closed too.
        }
    }

    private void serve(Request request, ByteSink result, FrameWriter answers, FrameWriter passed) {
        if (request instanceof Request.Prepare prepare) {
            InstantDevices.Program program = recognise(prepare.program().steps());
            programs.put(prepare.id(), program);
            if (program != InstantDevices.Program.OTHER && devices.clientsTable == 0) {
                String table = program == InstantDevices.Program.CLAIM ? "claim_clients" : "wave_clients";
                devices.clientsTable = direct.tables().schema().table(table).id();
            }
        }
        if (request instanceof Request.Call call && call.command() instanceof Command.Run run) {
            InstantDevices.Program program =
                    programs.getOrDefault(run.program().preparedId(), InstantDevices.Program.OTHER);
            if (program != InstantDevices.Program.OTHER && call.firstSent() != null) {
                answers.add(new Reply.Failed(
                        call.sequence(),
                        epoch,
                        ErrorCode.UNKNOWN_OUTCOME,
                        "the stand-in keeps no answers to give again"));
                return;
            }
            if (program != InstantDevices.Program.OTHER) {
                result.truncate(0);
                long position = devices.run(program, run.arguments(), result);
                answers.add(new Reply.Done(call.sequence(), epoch, position, result.toByteArray()));
                return;
            }
        }
        passed.add(request);
    }

    private static InstantDevices.Program recognise(List<Step> steps) {
        if (!(steps.getFirst() instanceof Step.Row first) || first.operation() != Step.RowOperation.GET) {
            return InstantDevices.Program.OTHER;
        }
        return switch (first.table()) {
            case "claim_users" -> InstantDevices.Program.CLAIM;
            case "wave_users" -> InstantDevices.Program.ADMIT;
            case "wave_clients" -> InstantDevices.Program.RELEASE_OR_SUBSCRIBE;
            default -> InstantDevices.Program.OTHER;
        };
    }

    private void passReplies() {
        FrameWriter passed = new FrameWriter();
        try (client;
                FramedSocket replies = new FramedSocket(node)) {
            while (true) {
                for (ByteSource frame = new ByteSource(replies.read()); frame.hasRemaining(); ) {
                    passed.add(observe(ReplyCodec.read(frame)));
                }
                flush(passed, client.getOutputStream());
            }
        } catch (IOException gone) {
            // As above.
        }
    }

    /** Hides the node's address, so that no client goes to it directly. */
    private Reply observe(Reply reply) {
        if (reply instanceof Reply.Credit) {
            // The node never sees the calls that are answered here, so it would grant nothing for them.
            return new Reply.Credit(Long.MAX_VALUE);
        }
        if (reply instanceof Reply.Attached attached) {
            epoch = attached.session().epoch();
        }
        return reply instanceof Reply.Welcome welcome
                ? new Reply.Welcome(welcome.version(), welcome.clusterId(), welcome.node(), List.of(ownAddress))
                : reply;
    }

    private void flush(FrameWriter frames, OutputStream out) throws IOException {
        ByteSink bytes = frames.finish();
        if (bytes.size() > 0) {
            synchronized (this) {
                out.write(bytes.array(), 0, bytes.size());
            }
            frames.clear();
        }
    }
}
