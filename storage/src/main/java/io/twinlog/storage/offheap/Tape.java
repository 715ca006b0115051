package io.twinlog.storage.offheap;

/**
 * Bytes off the heap that are added at one end and discarded at the other. A position counts all bytes that were ever added. Any number
 * of threads may read while nobody changes it.
 */
public final class Tape implements AutoCloseable {
    private final int chunkBytes;
    private final Chunks chunks;
    private long firstChunkAt;
    private long end;

    /** @param mostBytes it holds more if it must, but uses only so much of each chunk */
    public Tape(long mostBytes) {
        chunkBytes = Math.clamp(mostBytes + Long.BYTES - 1, Long.BYTES, Chunks.BYTES) & -Long.BYTES;
        chunks = new Chunks(chunkBytes == Chunks.BYTES);
    }

    public long end() {
        return end;
    }

    public long reservedBytes() {
        return (long) chunks.count() * chunkBytes;
    }

    public void append(byte[] bytes, int from, int length) {
        transfer(bytes, from, length, end, true);
        end += length;
    }

    /** A word lies at a multiple of eight, so this may first skip some bytes. Returns its position. */
    public long appendWord(long word) {
        long position = wordAtOrAfter(end);
        setWord(position, word);
        end = position + Long.BYTES;
        return position;
    }

    public static long wordAtOrAfter(long position) {
        return (position + Long.BYTES - 1) & -Long.BYTES;
    }

    public long word(long position) {
        return Memory.getLong(addressOf(position));
    }

    public void setWord(long position, long word) {
        Memory.putLong(addressOf(position), word);
    }

    public void read(long position, byte[] target, int at, int length) {
        transfer(target, at, length, position, false);
    }

    private long addressOf(long position) {
        int place = (int) ((position - firstChunkAt) / chunkBytes);
        return chunks.addressOf(place) + (position - firstChunkAt - (long) place * chunkBytes);
    }

    private void transfer(byte[] bytes, int from, int total, long position, boolean writes) {
        for (int done = 0; done < total; ) {
            long address = addressOf(position + done);
            int length = Math.min(total - done, chunkBytes - (int) (address & (Chunks.BYTES - 1)));
            if (writes) {
                Memory.write(address, bytes, from + done, length);
            } else {
                Memory.read(address, bytes, from + done, length);
            }
            done += length;
        }
    }

    /** Their memory is kept, to be used again. */
    public void discardBefore(long position) {
        for (; position - firstChunkAt >= chunkBytes; firstChunkAt += chunkBytes) {
            chunks.rotate();
        }
    }

    /** Gives back the memory that it does not need in order to hold this much. */
    public void shrinkTo(long bytes) {
        long needed = Math.max(Math.ceilDiv(bytes, chunkBytes) + 1, Math.ceilDiv(end - firstChunkAt, chunkBytes));
        chunks.keepFirst(Math.toIntExact(needed));
    }

    /** It may be used again, from position zero. */
    public void clear() {
        end = firstChunkAt = 0;
    }

    @Override
    public void close() {
        clear();
        chunks.keepFirst(0);
    }
}
