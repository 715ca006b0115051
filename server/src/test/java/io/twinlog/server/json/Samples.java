package io.twinlog.server.json;

import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.List;

/** A table with a column of every type, and a transaction that uses the whole language. */
public final class Samples {
    static final Table TABLE = new Table(8, SchemaJson.readTable("t", Json.parse("""
            {"storage": "memory", "key": ["id"], "columns": [
              {"name": "raw", "type": "bytes"}, {"name": "id", "type": "string"}, {"name": "n", "type": "int64"},
              {"name": "x", "type": "double"}, {"name": "on", "type": "bool"}]}""")), List.of());

    static final Schema SCHEMA = new Schema(1, 9, List.of(TABLE));

    public static final String EVERY_STEP = """
            [{"op": "get", "table": "t", "key": {"id": "a"}, "expect": {"on": true}, "name": "old"},
             {"op": "if", "condition": {"all": [{"found": "old"}, {"not": {"eq": ["AAE=", {"ref": "old.raw"}]}}]},
              "then": [{"op": "delete", "table": "t", "key": {"id": {"concat": [{"ref": "old.id"}, "-2"]}}},
                       {"op": "delete_prefix", "table": "t", "prefix": {"id": "b"}}],
              "else": [{"op": "abort", "reason": "taken"}]},
             {"op": "put", "table": "t", "row": {"id": "c", "x": 1.5, "raw": null}, "lease": "1.7", "quiet": true},
             {"op": "insert", "table": "t", "row": {"id": "d", "n": {"sum": [{"ref": "old.n"}, -1]}}},
             {"op": "update", "table": "t", "key": {"id": "d"}, "set": {"on": false}},
             {"op": "upsert", "table": "t", "key": {"id": "e"}, "set": {"x": "NaN"}},
             {"op": "add", "table": "t", "key": {"id": "e"}, "by": {"n": 2}},
             {"op": "scan", "table": "t", "from": {"id": "a"}, "to": {"id": "z"}, "after": {"id": "b"}, "limit": 1}]""";

    private Samples() {}

    static ProgramReader.Parsed read(String steps) {
        return ProgramReader.read(Json.parse("{\"steps\": " + steps + "}").field("steps"), SCHEMA);
    }
}
