package io.twinlog.broker.policy;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Topics;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A {@link TopicFilter} in which {@code %u}, {@code %c} and {@code %t} stand for the user, client ID and tenant, and {@code %%} for a percent sign. */
public record TopicPattern(TopicFilter template, boolean hasNames) {
    /** What the placeholders stand for. */
    public record Names(
            String user,
            @Nullable String clientId,
            @Nullable String tenant) {}

    /** Unlike {@code #}, it has the topics that begin with {@code $}. No text stands for it. */
    static final TopicPattern EVERYTHING = new TopicPattern(new TopicFilter(List.of()), false);

    private static final Pattern PLACEHOLDER = Pattern.compile("%[uct%]");

    /** @throws IllegalArgumentException with what is wrong with it */
    public static TopicPattern parse(String text) {
        TopicFilter template = TopicFilter.of(text);
        require(!text.isEmpty() && text.equals(text.strip()), text, "is empty, or begins or ends with a space");
        require(!text.contains(","), text, "has a comma. Write + for that level");
        require(!PLACEHOLDER.matcher(text).replaceAll("").contains("%"), text, "has a % that is not %u, %c, %t or %%");
        Topics.flawOfWildcards(text).ifPresent(flaw -> require(false, text, flaw));
        require(!text.startsWith(Rights.SHARED), text, "names a shared subscription. Give only its topics");
        return new TopicPattern(template, text.contains("%"));
    }

    private static void require(boolean holds, String text, String flaw) {
        if (!holds) {
            throw new IllegalArgumentException("the topic " + Failure.quote(text) + " " + flaw);
        }
    }

    /**
     * Empty if it needs a name that the connection lacks. A client chooses its ID, so a name that would act as a wildcard, add
     * levels or reach the topics that begin with {@code $} allows nothing, and denies all that it might stand for.
     */
    Optional<TopicFilter> filterFor(Names names, boolean denies) {
        if (!hasNames) {
            return Optional.of(template);
        }
        List<String> levels = new ArrayList<>();
        for (String level : template.levels()) {
            String filled = level.contains("%") ? fill(level, names) : level;
            if (filled == null) {
                return Optional.empty();
            }
            boolean reachesSystemTopics = levels.isEmpty() && filled.startsWith("$") && !level.startsWith("$");
            if (reachesSystemTopics || (level.contains("%") && hasSpecialCharacter(filled))) {
                levels.add(TopicFilter.REST);
                return denies ? Optional.of(new TopicFilter(List.copyOf(levels))) : Optional.empty();
            }
            levels.add(filled);
        }
        return Optional.of(new TopicFilter(List.copyOf(levels)));
    }

    /** Whether it has {@code %u} or {@code %c}. */
    public boolean needsAConnection() {
        return template.levels().stream().anyMatch(TopicPattern::needsAConnection);
    }

    private static boolean needsAConnection(String level) {
        return PLACEHOLDER
                .matcher(level)
                .results()
                .anyMatch(name -> name.group().matches("%[uc]"));
    }

    /** Whether all that it can allow to any user of the tenant, with any client ID, lies within a pattern that needs no connection. */
    public boolean isWithin(TopicPattern bound, String tenant) {
        // A name fills one level, and puts no $ at the start of a topic. So only a level that has its own $ there is
        // outside a +.
        List<String> widest = new ArrayList<>();
        for (String level : template.levels()) {
            boolean isSystem = widest.isEmpty() && level.startsWith("$");
            if (isSystem && needsAConnection(level)) {
                return false;
            }
            widest.add(needsAConnection(level) ? TopicFilter.ONE : level);
        }
        Names names = new Names("", null, tenant);
        Optional<TopicFilter> own = new TopicPattern(new TopicFilter(widest), hasNames).filterFor(names, false);
        return !bound.needsAConnection()
                && bound.filterFor(names, false)
                        .flatMap(outer -> own.filter(outer::covers))
                        .isPresent();
    }

    /** Whether this denial leaves no topic at all. No filter can say so, since {@code #} leaves out those that begin with {@code $}. */
    boolean deniesEverythingTo(Names names) {
        return equals(EVERYTHING)
                || (hasNames && filterFor(names, true).equals(Optional.of(TopicFilter.of(TopicFilter.REST))));
    }

    private static boolean hasSpecialCharacter(String level) {
        return level.contains("/") || level.contains(TopicFilter.ONE) || level.contains(TopicFilter.REST);
    }

    private static @Nullable String fill(String level, Names names) {
        StringBuilder filled = new StringBuilder();
        int done = 0;
        for (int sign = level.indexOf('%'); sign >= 0; sign = level.indexOf('%', done)) {
            String name = switch (level.charAt(sign + 1)) {
                case 'u' -> names.user;
                case 'c' -> names.clientId;
                case 't' -> names.tenant;
                default -> "%";
            };
            if (name == null) {
                return null;
            }
            filled.append(level, done, sign).append(name);
            done = sign + 2;
        }
        return filled.append(level, done, level.length()).toString();
    }

    @Override
    public String toString() {
        return template.toString();
    }
}
