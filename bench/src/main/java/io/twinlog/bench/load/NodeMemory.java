package io.twinlog.bench.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twinlog.client.Twinlog;
import java.io.UncheckedIOException;

/** What a node's status says of its memory. */
public final class NodeMemory {
    private NodeMemory() {}

    /** The bytes in all the memory tables. */
    public static long tableBytes(Twinlog db) {
        try {
            return new ObjectMapper()
                    .readTree(db.admin("status", "{}"))
                    .requiredAt("/memory/tableBytes")
                    .asLong();
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
