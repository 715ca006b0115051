package io.twinlog.checker.history;

import java.util.Arrays;

/** The list in a row. A row that does not exist is the empty list. */
public final class Elements {
    public static final Elements ABSENT = new Elements(new int[0]);

    private final int[] items;

    private Elements(int[] items) {
        this.items = items;
    }

    public static Elements of(int... items) {
        return items.length == 0 ? ABSENT : new Elements(items.clone());
    }

    public int size() {
        return items.length;
    }

    public boolean isEmpty() {
        return items.length == 0;
    }

    public int get(int index) {
        return items[index];
    }

    public int last() {
        return items[items.length - 1];
    }

    public Elements plus(int element) {
        int[] longer = Arrays.copyOf(items, items.length + 1);
        longer[items.length] = element;
        return new Elements(longer);
    }

    public boolean startsWith(Elements prefix) {
        return prefix.size() <= size() && Arrays.equals(items, 0, prefix.size(), prefix.items, 0, prefix.size());
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Elements elements && Arrays.equals(items, elements.items);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(items);
    }

    @Override
    public String toString() {
        return Arrays.toString(items);
    }
}
