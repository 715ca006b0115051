package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The operator's word on who gets the sessions whose owners are unknown, by the beginnings of their client IDs.
 *
 * @param tables what the tables' names start with
 */
public record Heirs(Twinlog db, String tables) {
    static TableDefinition definition(String tables) {
        return diskTable(tables + "_heirs")
                .key("prefix", STRING)
                .column("kind", STRING)
                .column("user", STRING)
                .build();
    }

    /** It blocks. {@link Heir#NOBODY} takes an earlier word back. */
    public void assign(String prefix, Heir heir) {
        var unused = db.threads().await(() -> assignAsync(prefix, heir));
    }

    public CompletableFuture<Boolean> assignAsync(String prefix, Heir heir) {
        Steps steps = new Steps();
        steps.put(
                definition(tables).name(),
                with("prefix", prefix).and("kind", label(heir.kind())).and("user", Rows.valueOf(heir.user())));
        return db.runAsync(steps).thenApply(written -> true);
    }

    /** By prefix. */
    public CompletableFuture<NavigableMap<String, Heir>> listAsync() {
        NavigableMap<String, Heir> all = new TreeMap<>();
        return Rows.list(db, Scan.of(definition(tables).name()), row -> all.put(row.getString("prefix"), heirIn(row)))
                .thenApply(listed -> all);
    }

    /** By a fresh read. */
    public CompletableFuture<Heir> findAsync(String clientId) {
        return listAsync().thenApply(all -> find(all, clientId));
    }

    /** The one with the longest prefix of this ID. */
    static Heir find(NavigableMap<String, Heir> byPrefix, String clientId) {
        for (String wanted = clientId; ; ) {
            Map.Entry<String, Heir> nearest = byPrefix.floorEntry(wanted);
            if (nearest == null) {
                return Heir.NOBODY;
            } else if (wanted.startsWith(nearest.getKey())) {
                return nearest.getValue();
            }
            wanted = wanted.substring(
                    0, Arrays.mismatch(wanted.toCharArray(), nearest.getKey().toCharArray()));
        }
    }

    public static String label(Heir.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT);
    }

    /** A kind that it does not know gives nothing away. */
    private static Heir heirIn(Row row) {
        return Arrays.stream(Heir.Kind.values())
                .filter(kind -> label(kind).equals(Rows.text(row, "kind")))
                .findAny()
                .map(kind -> new Heir(kind, Rows.text(row, "user")))
                .orElse(Heir.NOBODY);
    }
}
