package io.twinlog.core.cluster.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.core.port.Store;
import io.twinlog.core.port.StoreKeys;
import io.twinlog.core.port.WriteBatch;
import java.util.List;
import java.util.function.Consumer;

/**
 * Where a table store's files come from. It is kept among them, so that a checkpoint passes it on. It belongs to feature
 * level 5.
 *
 * @param origin the seat whose files these are, or descend from. Stores of one origin may share a wrong row
 * @param suspect whether they are an old copy of a disk that was later found to be wrong
 */
public record Provenance(String origin, boolean suspect) {
    private static final byte[] ORIGIN = {StoreKeys.CLUSTER, 'o'};
    private static final byte[] SUSPECT = {StoreKeys.CLUSTER, 'q'};

    public static void read(Store tables, String seat, Consumer<Provenance> done) {
        tables.get(
                List.of(ORIGIN, SUSPECT),
                values -> done.accept(new Provenance(
                        values.getFirst().map(name -> new String(name, UTF_8)).orElse(seat),
                        values.getLast().isPresent())));
    }

    /** Comes before a checkpoint, whose receiver would otherwise take itself for the origin. */
    WriteBatch stamp() {
        return new WriteBatch().put(ORIGIN, origin.getBytes(UTF_8));
    }

    static WriteBatch markSuspect() {
        return new WriteBatch().put(SUSPECT, new byte[0]);
    }

    public static WriteBatch clearSuspect() {
        return new WriteBatch().delete(SUSPECT);
    }

    /** Makes the store its own origin. */
    public static WriteBatch clearOrigin() {
        return new WriteBatch().delete(ORIGIN);
    }
}
