package io.twinlog.broker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Items with their hashes, for a set that changes all the time and is rarely searched. A change makes no object and waits for no
 * cache miss, unlike a map's. A search reads every hash, which takes some milliseconds for a million. Safe on any thread.
 */
final class HashedSlots<T> {
    /** A search lets changes in after so many slots. */
    private static final int SLICE = 1 << 14;

    private final List<@Nullable T> items = new ArrayList<>();
    /** A free slot has the number of the next free one instead. */
    private int[] hashes = new int[64];

    private int firstFree = -1;

    /** Returns its slot. */
    synchronized int add(T item, int hash) {
        int slot = firstFree;
        if (slot >= 0) {
            firstFree = hashes[slot];
            items.set(slot, item);
        } else {
            slot = items.size();
            hashes = slot < hashes.length ? hashes : Arrays.copyOf(hashes, 2 * slot);
            items.add(item);
        }
        hashes[slot] = hash;
        return slot;
    }

    synchronized void remove(int slot) {
        items.set(slot, null);
        hashes[slot] = firstFree;
        firstFree = slot;
    }

    /** Gives each item that has one of the hashes, and is there throughout. */
    List<T> withAnyOf(int[] sortedHashes) {
        List<T> found = new ArrayList<>();
        int from = 0;
        while (search(sortedHashes, from, found)) {
            from += SLICE;
        }
        return found;
    }

    /** Returns whether more slots follow. */
    private synchronized boolean search(int[] sortedHashes, int from, List<T> found) {
        int end = Math.min(from + SLICE, items.size());
        for (int slot = from; slot < end; slot++) {
            T item = Arrays.binarySearch(sortedHashes, hashes[slot]) >= 0 ? items.get(slot) : null;
            if (item != null) {
                found.add(item);
            }
        }
        return end < items.size();
    }
}
