package io.twinlog.measure.features;

import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.server.json.Json;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The table that features are timed on, and its rows and transactions as JSON. */
record TimedTable(Storage storage) {
    static final String TEXT = "x".repeat(100);
    static final int GROUPS = 1000;

    String name() {
        return "timed_" + Json.label(storage);
    }

    TableDefinition definition() {
        return (storage == Storage.DISK ? TableBuilder.diskTable(name()) : TableBuilder.memoryTable(name()))
                .key("id", INT64)
                .column("group", INT64)
                .column("text", STRING)
                .build();
    }

    static String row(int id, String text) {
        return "{\"id\":" + id + ",\"group\":" + id % GROUPS + ",\"text\":\"" + text + "\"}";
    }

    /** A step, with fields that are written with single quotes. */
    String step(String operation, String fields) {
        return "{'op':'%s','table':'%s',%s}"
                .formatted(operation, name(), fields)
                .replace('\'', '"');
    }

    String puts(int first, int end, String text) {
        String start = "{\"op\":\"put\",\"quiet\":true,\"table\":\"" + name() + "\",\"row\":";
        return IntStream.range(first, end)
                .mapToObj(id -> start + row(id, text) + "}")
                .collect(Collectors.joining(","));
    }

    static String transaction(String steps) {
        return "{\"steps\":[" + steps + "]}";
    }
}
