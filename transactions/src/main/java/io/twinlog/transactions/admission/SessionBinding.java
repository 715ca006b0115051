package io.twinlog.transactions.admission;

import io.twinlog.transactions.state.ClientRecord;

/**
 * The lock manager's leave for one connection to run a client's calls. It ends only at a safepoint, so a worker
 * that finds it live between safepoints has its call in the log before the client's next attach.
 */
public final class SessionBinding {
    private final long clientId;
    private final ClientRecord record;
    private final long highestRecorded;

    private volatile boolean live = true;
    private volatile boolean heard;

    /** @param highestRecorded no call with a higher sequence number has committed, or can, under an earlier binding */
    public SessionBinding(long clientId, ClientRecord record, long highestRecorded) {
        this.clientId = clientId;
        this.record = record;
        this.highestRecorded = highestRecorded;
    }

    public long clientId() {
        return clientId;
    }

    public ClientRecord record() {
        return record;
    }

    public long highestRecorded() {
        return highestRecorded;
    }

    public boolean isLive() {
        return live;
    }

    public void end() {
        live = false;
    }

    public void noteHeard() {
        if (!heard) {
            heard = true;
        }
    }

    /** Whether the client has sent anything since this was last asked. */
    public boolean takeHeard() {
        boolean was = heard;
        heard = false;
        return was;
    }
}
