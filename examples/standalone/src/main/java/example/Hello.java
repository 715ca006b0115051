package example;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Twinlog;

/** Stores a row and reads it back. The argument is a node's seat address. */
public final class Hello {
    public static void main(String[] arguments) {
        try (Twinlog db = Twinlog.connect(arguments[0])) {
            db.tables().create(memoryTable("greetings").key("language", STRING).column("text", STRING));
            db.put("greetings", with("language", "en").and("text", "hello"));
            System.out.println(db.get("greetings", with("language", "en")).orElseThrow().getString("text"));
        }
    }
}
