package io.twinlog.artemis;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.transformer.Transformer;

/**
 * Gives a message its {@link Generation} as it leaves through a bridge, if that was in doubt when it was routed. It has a placeholder
 * until then. No message is for a later generation than the next read of the row has found.
 */
final class LateMarks implements Transformer {
    /** The placeholders with IDs below the bound stand for this generation, or an earlier one. */
    private record Read(long bound, Generation found) {
        static Read parse(String text) {
            String[] parts = text.split("/", -1);
            return new Read(Long.parseLong(parts[0]), Generation.parse(parts[1]));
        }

        String text() {
            return bound + "/" + found.text();
        }
    }

    private final ActiveMQServer server;

    /** By the tag of the placeholders, oldest first. */
    private final JournalMap reads;

    /** The names that have had a placeholder since their last read. */
    private final Set<String> awaited = ConcurrentHashMap.newKeySet();

    private final Set<Queue> bridges = ConcurrentHashMap.newKeySet();

    LateMarks(ActiveMQServer server) {
        this.server = server;
        this.reads = new JournalMap(server, "twinlog.queues.reads");
    }

    /** Call it before the broker joins its peers. */
    void load(Set<String> names) {
        reads.load();
        server.getPostOffice().getAllBindings().forEach(this::onAdded);
        if (mayAnyWait()) {
            awaited.addAll(names);
        }
    }

    /** A bridge has the name of its queue, and is made after it. */
    void onAdded(Binding binding) {
        if (binding.getBindable() instanceof Queue queue
                && queue.getName().toString().startsWith(server.getInternalNamingPrefix() + "sf.")) {
            bridges.add(queue);
            server.getServiceRegistry().addBridgeTransformer(queue.getName().toString(), this);
        }
    }

    private boolean mayAnyWait() {
        return bridges.stream()
                .anyMatch(queue -> QueueTraffic.mayHavePages(queue) || QueueTraffic.countWithArrivals(queue) > 0);
    }

    /** It has an ID in place of the count, and a tag that means nothing to other brokers. */
    Generation placeholderFor(String name) {
        Generation placeholder =
                new Generation(tagOf(name), server.getStorageManager().generateID());
        awaited.add(name);
        return placeholder;
    }

    private long tagOf(String name) {
        return Generation.of(name + server.getNodeID(), 0, 0).tag();
    }

    /** No more placeholders are given for this name. It blocks. */
    void afterRead(String name, Generation latest) {
        if (awaited.remove(name)) {
            if (!mayAnyWait()) {
                reads.keys().forEach(reads::remove);
            }
            List<Read> all = new ArrayList<>(readsOf(tagOf(name)).toList());
            all.removeIf(read -> read.found.equals(latest));
            all.add(new Read(server.getStorageManager().generateID(), latest));
            reads.put(Long.toString(tagOf(name)), all.stream().map(Read::text).collect(Collectors.joining(",")));
        }
    }

    private Stream<Read> readsOf(long tag) {
        return Stream.ofNullable(reads.get(Long.toString(tag)))
                .flatMap(text -> Stream.of(text.split(",")))
                .map(Read::parse);
    }

    /** @param message the bridge's own copy */
    @Override
    public Message transform(Message message) {
        List<Generation> marks = Generation.marksOf(message);
        List<Generation> resolved =
                marks.stream().map(mark -> resolve(mark).orElse(mark)).toList();
        if (!resolved.equals(marks)) {
            Generation.mark(message, resolved);
        }
        return message;
    }

    private Optional<Generation> resolve(Generation mark) {
        return readsOf(mark.tag())
                .filter(read -> mark.deletions() < read.bound)
                .findFirst()
                .map(Read::found);
    }
}
