package io.twinlog.broker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A linked list whose items leave by their links. It mostly has one item, for which a hash set would take four objects. */
final class Chain<T> {
    final class Link {
        private final T item;
        private @Nullable Link previous;
        private @Nullable Link next;

        private Link(T item) {
            this.item = item;
        }

        /** Call it once. */
        void remove() {
            if (previous == null) {
                newest = next;
            } else {
                previous.next = next;
            }
            if (next != null) {
                next.previous = previous;
            }
            previous = null;
            next = null;
        }
    }

    private @Nullable Link newest;

    Link add(T item) {
        Link link = new Link(item);
        link.next = newest;
        if (newest != null) {
            newest.previous = link;
        }
        newest = link;
        return link;
    }

    boolean isEmpty() {
        return newest == null;
    }

    List<T> copy() {
        List<T> items = new ArrayList<>(1);
        for (Link link = newest; link != null; link = link.next) {
            items.add(link.item);
        }
        return items;
    }
}
