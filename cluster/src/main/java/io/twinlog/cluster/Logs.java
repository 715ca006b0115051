package io.twinlog.cluster;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Lane;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The two logs, as the transaction engine sees them. */
public interface Logs {
    /**
     * Not zero while this node leads both logs, the memory log in the disk log's current epoch, has applied every
     * entry of earlier leaders in both, and is not handing over. The number is new after any break. It changes before
     * the memory machine is given any entry that this node did not propose under it, and before a new epoch or copy.
     */
    long leadership();

    /** Whether this node leads because the last leader handed over, and not because that fell silent. */
    boolean wasHandedTheLead();

    /** This node's name. */
    String name();

    /**
     * The cluster's {@link FeatureLevel}, which never falls. No entry or message of a higher level may be proposed or sent.
     * Nodes learn of a rise at different places in the logs, so applying an entry must never depend on it.
     */
    int featureLevel();

    /** Zero until the cluster is founded. */
    long clusterId();

    /** While any seat asks for that, the feature level does not rise. */
    void holdLevel(boolean held);

    /** Appends to the disk log and returns the entry's index. Only under {@link #leadership}. Never calls back. */
    long proposeDisk(byte[] command);

    /** Appends a copy to the memory log. Only under {@link #leadership}. Never calls back. */
    Proposal proposeMemory(ByteBuffer entry);

    /** @param entry the log's copy, which lasts as long as {@link MemoryMachine#oldestEntryInUse} asks for it */
    record Proposal(long index, ByteBuffer entry) {}

    /** When and how much to propose to the memory log. Only under {@link #leadership}. */
    LogFlow flow();

    /** The same for the disk log. It cannot tell slow links from slow disks. */
    LogFlow diskFlow();

    /** An applied entry of the memory log, if the window still has it. */
    byte @Nullable [] memoryEntry(long index);

    /** Changes how much of the memory log is kept. Not from within a call of a machine. */
    void resizeWindow(long bytes);

    /** Tells the other seats how large this node's memory tables may grow. */
    void declareTableLimit(long bytes);

    /**
     * The smallest limit that this node or another seat has declared. A seat that is joining is left out if it could never
     * hold tables of this size.
     */
    long smallestTableLimit(long usedBytes);

    /** The largest limit that any seat has declared. */
    long largestTableLimit();

    /** The same rows take a little more room on one node than on another, so a node may pass its limit by a little. */
    static boolean canHold(long limitBytes, long usedBytes) {
        return usedBytes <= limitBytes + limitBytes / 32;
    }

    /** Drops the memory tables and takes no further part. The node stays, to say why. Not from within a call of a machine. */
    void halt(String reason);

    /** Whether the memory tables are whole and follow a leader (or, on a replica, a source) that is heard from. */
    boolean following();

    /** Whether this node's zone has lately faltered, so that readers would do better elsewhere. */
    boolean isOnProbation();

    /**
     * Asks for a {@link #readIndex} that covers all that was acknowledged until now, and returns the round that will give it.
     * Returns zero if only the lock manager can tell: on a read replica, and below feature level 7.
     */
    long requestReadIndex();

    /** The latest round that has ended in this epoch, which answers all before it too. */
    long readRound();

    /** The entry up to which the memory log must be applied for that round's readers. */
    long readIndex();

    /** The last entry of the memory log that the machine is done with, or that held nothing for it. */
    long finishedIndex();

    /** The address of the node that is, or is about to be, the lock manager; empty if none is known. */
    String leaderAddress();

    /** The addresses of all seats, including this node's. */
    List<String> seatAddresses();

    /** All seats, those that are leaving too, each at the address by which this node knows it. */
    List<Seat> seats();

    /**
     * Stops serving from the memory tables, gives up any lead, and copies the tables from another node. The node keeps its
     * vote. Not from within a call of a machine.
     */
    void rebuildMemory();

    /** Gives up this disk's vote, sets its files aside and rejoins as a stranger. Not from within a call of a machine. */
    void rebuildDisk(String reason);

    /** Until the next call, hands any lead to one of these seats as soon as one is fit for it. */
    void yieldLeadTo(List<String> seats);

    /** The id of the disk that each seat in reach has now, by the seat's name. */
    Map<String, Long> diskIds();

    /** The id of the process in each other seat that is in reach, by the seat's name. */
    Map<String, Long> processIds();

    /** Has the seats remember that this disk's tables differ from a majority's, until it has been rebuilt. */
    void noteOutvoted(String seat, long diskId);

    /** Whether the seats remember that of the disk which this node is using. */
    boolean diskOutvoted();

    /** One for each other seat. A read replica has none. */
    List<Contact> contacts();

    /** When a seat was last heard, and when its connection last broke. */
    record Contact(long heardAtNanos, long brokenAtNanos) {}

    /** It is too costly to ask for in each pass. */
    ClusterStatus status();

    /** Says in one line why there is no lock manager, and names any silent seats and the command that helps. */
    String whyUnavailable();

    /** Names the disks that keep the disk log from committing, because they are full or hang; empty if none do. */
    String diskTrouble();

    /** Sends the engine's own message, which arrives at {@link MemoryMachine#onMessage} in the same epoch or not at all. */
    void send(String address, Lane lane, byte[] message);

    /** On a read replica, the voter or replica that feeds it, which also answers its disk reads; otherwise null. */
    @Nullable
    String replicaSource();
}
