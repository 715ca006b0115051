package io.twinlog.cli;

import io.twinlog.client.Scan;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that choose rows by MQTT's rules. */
final class TopicOptions {
    @Option(
            names = "--matches-filter",
            paramLabel = "COLUMN=FILTER",
            description = "Only rows in which this column holds a topic that the MQTT filter matches.")
    List<String> filters = new ArrayList<>();

    @Option(
            names = "--matches-topic",
            paramLabel = "COLUMN=TOPIC",
            description = "Only rows in which this column holds an MQTT filter that matches the topic.")
    List<String> topics = new ArrayList<>();

    boolean areGiven() {
        return !filters.isEmpty() || !topics.isEmpty();
    }

    Scan narrow(Scan scan, Table table) {
        return scan.matchesFilter(TextValues.toColumns(filters, table))
                .matchesTopic(TextValues.toColumns(topics, table));
    }
}
