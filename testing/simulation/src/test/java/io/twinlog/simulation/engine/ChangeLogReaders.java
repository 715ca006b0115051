package io.twinlog.simulation.engine;

import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.transactions.state.RedoPage;
import java.util.List;

/** Asks for the change log as a backup or a link of any release does. */
public final class ChangeLogReaders {
    private ChangeLogReaders() {}

    public static boolean meetsAGap(int protocolVersion, SimulatedCluster cluster, Version after, Version until) {
        RawSession reader = new RawSession(cluster, cluster.awaitLeader(), protocolVersion, Access.OPEN);
        Command read = new Command.ReadChanges(List.of(), List.of(), after, until, HistoryPosition.UNKNOWN);
        RedoPage page = RedoPage.decode(((Reply.Done) reader.ask(reader.call(10_000, read))).result());
        return page.isGap()
                || (page.through().compareTo(until) < 0 && meetsAGap(protocolVersion, cluster, page.through(), until));
    }
}
