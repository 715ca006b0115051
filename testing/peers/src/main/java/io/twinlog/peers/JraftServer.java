package io.twinlog.peers;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** One process of the SOFAJRaft peer. Each request from a client becomes one log entry. */
public final class JraftServer {
    private static final int ELECTION_TIMEOUT_MS = 3000;

    private JraftServer() {}

    /** The arguments are the first port, the number of nodes, this node's number from zero, and its folder. */
    public static void main(String[] arguments) throws IOException {
        int firstPort = Integer.parseInt(arguments[0]);
        int self = Integer.parseInt(arguments[2]);
        List<PeerId> peers = IntStream.range(0, Integer.parseInt(arguments[1]))
                .mapToObj(node -> new PeerId("127.0.0.1", firstPort + 2 * node))
                .toList();
        Node node = startNode(peers, peers.get(self), arguments[3]);
        FramedSocket.serve(FramedClaims.port(firstPort, self), request -> {
            JraftTables.Pending pending = new JraftTables.Pending();
            node.apply(new Task(ByteBuffer.wrap(request), pending));
            return pending.reply.join();
        });
    }

    private static Node startNode(List<PeerId> peers, PeerId self, String folder) {
        NodeOptions options = new NodeOptions();
        options.setFsm(new JraftTables());
        options.setInitialConf(new Configuration(peers));
        options.setElectionTimeoutMs(ELECTION_TIMEOUT_MS);
        options.setLogUri(folder);
        options.setRaftMetaUri(folder + "/meta");
        options.setDisableCli(true);
        options.getRaftOptions().setSync(false);
        options.setServiceFactory(new DefaultJRaftServiceFactory() {
            @Override
            public LogStorage createLogStorage(String uri, RaftOptions raftOptions) {
                return new JraftLog();
            }
        });
        // The library's own server would listen on every address of the machine.
        BoltRpcServer rpc = new BoltRpcServer(new RpcServer(self.getIp(), self.getPort(), true));
        RaftRpcServerFactory.addRaftRequestProcessors(rpc);
        return new RaftGroupService("claims", self, options, rpc).start();
    }
}
