package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Rights.Topics;
import io.twinlog.broker.policy.TopicFilter;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that the users of a client ID have been allowed to subscribe to, and perhaps more.
 *
 * @param text {@code DENIED} or {@code DENIED;ALLOWED}, or a digest of that if it is long. So empty text stands for every topic
 */
public record PastTopics(String text) {
    static final PastTopics ALL = new PastTopics("");

    /** Each device has a row. */
    private static final int MOST_CHARS = 4096;

    private static final String DIGEST = "=";

    static PastTopics of(Topics topics) {
        List<TopicFilter> allow = topics.allow();
        String text = write(topics.deny()) + (allow == null ? "" : ";" + write(allow));
        return new PastTopics(
                text.length() > MOST_CHARS ? DIGEST + PasswordHash.fingerprint(text.getBytes(UTF_8)) : text);
    }

    public boolean areWithin(Topics others) {
        return equals(of(others)) || others.cover(topics().orElse(Topics.ALL));
    }

    public boolean cover(Topics others) {
        return equals(of(others)) || topics().filter(own -> own.cover(others)).isPresent();
    }

    PastTopics and(Topics more) {
        return areWithin(more)
                ? of(more)
                : topics().map(own -> of(union(own, more))).orElse(ALL);
    }

    private static Topics union(Topics some, Topics others) {
        List<TopicFilter> first = some.allow();
        List<TopicFilter> second = others.allow();
        return new Topics(
                first == null || second == null
                        ? null
                        : Stream.concat(first.stream(), second.stream()).toList(),
                some.deny().stream().filter(others.deny()::contains).toList());
    }

    private Optional<Topics> topics() {
        String[] lists = text.split(";", -1);
        return text.startsWith(DIGEST)
                ? Optional.empty()
                : Optional.of(new Topics(lists.length > 1 ? read(lists[1]) : null, read(lists[0])));
    }

    private static String write(List<TopicFilter> filters) {
        return filters.stream()
                .map(filter -> "," + URLEncoder.encode(filter.toString(), UTF_8))
                .distinct()
                .sorted()
                .collect(Collectors.joining());
    }

    private static List<TopicFilter> read(String list) {
        return Stream.of(list.split(",", -1))
                .skip(1)
                .map(item -> TopicFilter.of(URLDecoder.decode(item, UTF_8)))
                .toList();
    }
}
