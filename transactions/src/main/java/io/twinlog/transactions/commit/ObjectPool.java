package io.twinlog.transactions.commit;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Large objects that one thread uses again and again. Only the first few that it makes are kept, so the further ones of
 * a burst die young. If those could take their places, each burst would leave megabytes for the collector to copy and
 * promote, and a full collection would soon stop the node.
 */
public final class ObjectPool<T> {
    private final int most;
    private final Supplier<T> maker;
    private final Set<T> kept = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<T> free = new ArrayDeque<>();

    public ObjectPool(int most, Supplier<T> maker) {
        this.most = most;
        this.maker = maker;
    }

    public T take() {
        if (!free.isEmpty()) {
            return free.pop();
        }
        T made = maker.get();
        if (kept.size() < most) {
            kept.add(made);
        }
        return made;
    }

    public void giveBack(T used) {
        if (kept.contains(used)) {
            free.push(used);
        }
    }
}
