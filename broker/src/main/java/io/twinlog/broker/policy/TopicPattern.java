package io.twinlog.broker.policy;

import io.twinlog.protocol.Failure;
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
        List<String> levels = template.levels();
        require(!text.isEmpty() && text.equals(text.strip()), text, "is empty, or begins or ends with a space");
        require(!text.contains(","), text, "has a comma. Write + for that level");
        require(!PLACEHOLDER.matcher(text).replaceAll("").contains("%"), text, "has a % that is not %u, %c, %t or %%");
        require(
                levels.stream().noneMatch(level -> level.length() > 1 && hasSpecialCharacter(level)),
                text,
                "has a + or # that is not a whole level");
        require(!levels.subList(0, levels.size() - 1).contains(TopicFilter.REST), text, "goes on after a #");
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
