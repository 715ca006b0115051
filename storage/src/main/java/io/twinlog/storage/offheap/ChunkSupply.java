package io.twinlog.storage.offheap;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Hands out zeroed chunks to every store of the process. The first touch of a huge page, and giving
 * one back, can each take milliseconds, so a thread of its own does both. No answer of a table
 * depends on that thread, and nobody waits for it. Once every chunk has come back, the stock goes too, and so does the thread.
 */
public final class ChunkSupply {

    private static final int CHUNK_LIMIT = AddressSpace.chunkOf(AddressSpace.BYTES);
    private static final int STOCK_CHUNKS = 8;
    private static final int SMALL_PAGE_BYTES = 4096;
    private static final int PAGER_IDLE_SECONDS = 2;

    public static final ChunkSupply SHARED = new ChunkSupply();

    private final BlockingQueue<Integer> returned = new LinkedBlockingQueue<>();
    private final AtomicInteger lent = new AtomicInteger();
    private final BitSet taken = new BitSet();
    private final int[] lives = new int[CHUNK_LIMIT];
    private final BlockingQueue<Integer> stock = new ArrayBlockingQueue<>(STOCK_CHUNKS);
    private final Executor pager = new ThreadPoolExecutor(
            0,
            1,
            PAGER_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("memory-pager").daemon().factory());

    private ChunkSupply() {}

    /** Returns a chunk of small pages, which take memory only as they are touched. */
    public int takeUntouched() {
        int chunk = mapOne();
        lent.incrementAndGet();
        return chunk;
    }

    /** Returns a huge page. It is ready for use, unless the tables grow faster than the stock. */
    public int takeHuge() {
        Integer ready = stock.poll();
        int chunk = ready != null ? ready : mapHuge();
        lent.incrementAndGet();
        pager.execute(this::restock);
        return chunk;
    }

    /** How often the chunk has been given back. An address that was kept from an earlier life means nothing. */
    public int lifeOf(int chunk) {
        return lives[chunk];
    }

    public void giveBack(int... chunks) {
        for (int chunk : chunks) {
            lives[chunk]++;
        }
        Arrays.stream(chunks).forEach(returned::add);
        lent.addAndGet(-chunks.length);
        pager.execute(() -> {
            if (lent.get() == 0) {
                stock.drainTo(returned);
            }
            while (!returned.isEmpty()) {
                releaseOne();
            }
        });
    }

    /** A chunk that awaits release goes first, so a pager that falls behind never adds to the process's peak. */
    private int mapOne() {
        releaseOne();
        int chunk = claimNumber();
        AddressSpace.commit(chunk);
        return chunk;
    }

    private int mapHuge() {
        int chunk = mapOne();
        AddressSpace.askForHugePage(chunk);
        return chunk;
    }

    private void releaseOne() {
        Integer chunk = returned.poll();
        if (chunk != null) {
            AddressSpace.release(chunk);
            freeNumber(chunk);
        }
    }

    private void restock() {
        while (stock.remainingCapacity() > 0 && lent.get() > 0) {
            int chunk = mapHuge();
            for (int offset = 0; offset < AddressSpace.CHUNK_BYTES; offset += SMALL_PAGE_BYTES) {
                Memory.putLong(AddressSpace.startOf(chunk) + offset, 0);
            }
            stock.add(chunk);
        }
    }

    /** Counts the chunks that are lent, in stock or waiting to be released. */
    synchronized int mappedChunks() {
        return taken.cardinality();
    }

    private synchronized int claimNumber() {
        int chunk = taken.nextClearBit(1); // Chunk 0 stays unmapped, so that address 0 can mean "none".
        if (chunk >= CHUNK_LIMIT) {
            throw new OutOfMemoryError(
                    "the open memory stores of this process have reached " + (AddressSpace.BYTES >> 30) + " GiB");
        }
        taken.set(chunk);
        return chunk;
    }

    private synchronized void freeNumber(int chunk) {
        taken.clear(chunk);
    }
}
