package io.twinlog.broker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An item of an intrusive linked list, which costs no object. A list is known by its first item, and is null if it is empty. */
abstract class Chain<T extends Chain<T>> {
    @Nullable
    T previous;

    @Nullable
    T next;

    /** Returns the longer list. The item must be in none. */
    static <T extends Chain<T>> T add(@Nullable T list, T item) {
        item.next = list;
        if (list != null) {
            list.previous = item;
        }
        return item;
    }

    /** Returns the shorter list. The item must be in it. */
    static <T extends Chain<T>> @Nullable T remove(@Nullable T list, T item) {
        T previous = item.previous;
        T next = item.next;
        if (previous != null) {
            previous.next = next;
        }
        if (next != null) {
            next.previous = previous;
        }
        item.previous = null;
        item.next = null;
        return previous == null ? next : list;
    }

    static <T extends Chain<T>> List<T> copy(@Nullable T list) {
        List<T> items = new ArrayList<>(1);
        for (T item = list; item != null; item = item.next) {
            items.add(item);
        }
        return items;
    }
}
