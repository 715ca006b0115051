package io.twinlog.server.transport;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** This node's lifelines to other processes. It belongs to the loop. */
final class Lifelines {
    /** Behind a proxy, a lifeline may outlast its process for good. Past this, the one least recently asked for goes. */
    private static final int MAX_LIFELINES = 64;

    private final PeerLink.Shared shared;
    private final SequencedMap<Long, Lifeline> byProcess = new LinkedHashMap<>();

    Lifelines(PeerLink.Shared shared) {
        this.shared = shared;
    }

    void watch(String address, long process) {
        Lifeline lifeline = byProcess.get(process);
        if (lifeline == null) {
            lifeline = new Lifeline(
                    process,
                    shared.dialThread(),
                    end -> shared.loop().execute(() -> {
                        byProcess.remove(process);
                        shared.listener().onLifelineEnded(process, end);
                    }));
            lifeline.open(address, shared.dialer());
        }
        byProcess.putLast(process, lifeline);
        if (byProcess.size() > MAX_LIFELINES) {
            byProcess.firstEntry().getValue().close();
        }
    }
}
