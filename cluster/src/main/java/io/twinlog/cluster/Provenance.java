package io.twinlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import java.util.List;
import java.util.function.Consumer;

/**
 * Where a table store's files come from. It is kept among them, so that a checkpoint passes it on.
 *
 * @param origin the label that these files or their source were last given, or else their {@link Store#contentId}. Stores
 *     of one origin may share a wrong row
 * @param suspect whether they may be wrong, and no full comparison has looked at them since
 */
public record Provenance(String origin, boolean suspect) {
    private static final byte[] ORIGIN = {StoreKeys.CLUSTER, 'o'};
    private static final byte[] SUSPECT = {StoreKeys.CLUSTER, 'q'};
    private static final String MIXED = "*";

    /** Adds the label for rows that come from more than one source. */
    public static WriteBatch markMixed(WriteBatch batch) {
        return batch.put(ORIGIN, MIXED.getBytes(UTF_8));
    }

    public boolean isMixed() {
        return origin.equals(MIXED);
    }

    public static void read(Store tables, Consumer<Provenance> done) {
        tables.contentId(id -> tables.get(
                List.of(ORIGIN, SUSPECT),
                values -> done.accept(new Provenance(
                        values.getFirst().map(name -> new String(name, UTF_8)).orElse(id),
                        values.getLast().isPresent()))));
    }

    public static WriteBatch markSuspect() {
        return new WriteBatch().put(SUSPECT, new byte[0]);
    }

    public static WriteBatch clearSuspect() {
        return new WriteBatch().delete(SUSPECT);
    }

    /** Makes the store a witness of its own, if no other has this label. */
    public static WriteBatch setOrigin(String label) {
        return new WriteBatch().put(ORIGIN, label.getBytes(UTF_8));
    }
}
