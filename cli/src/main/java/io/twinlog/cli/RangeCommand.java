package io.twinlog.cli;

import io.twinlog.client.Reads;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.program.Condition.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command on the rows within some bounds. */
abstract class RangeCommand extends ClientCommand {
    private static final String COLUMN = "COLUMN=VALUE";
    private static final Pattern TEST = Pattern.compile("([^=!<>^ ]+)([!<>^]?=|[<>])(.*)", Pattern.DOTALL);

    /** Operators of other languages, which would pass for one of these and the start of a value. */
    private static final Pattern FOREIGN_OPERATOR = Pattern.compile("[!<>^]?==|=[<>~!^]|[<>]{2}|<=>");

    private static final Map<String, Relation> RELATIONS = Map.of(
            "=",
            Relation.EQ,
            "!=",
            Relation.NE,
            "<",
            Relation.LT,
            "<=",
            Relation.LE,
            ">",
            Relation.GT,
            ">=",
            Relation.GE,
            "^=",
            Relation.STARTS_WITH);

    @Parameters(paramLabel = "TABLE")
    String tableName = "";

    @Option(names = "--index", paramLabel = "NAME", description = "Go by this index.")
    @Nullable
    String index;

    @Option(names = "--prefix", paramLabel = COLUMN, description = "Only rows with these leading columns.")
    List<String> prefix = new ArrayList<>();

    @Option(names = "--from", paramLabel = COLUMN, description = "Only rows at or above these leading columns.")
    List<String> from = new ArrayList<>();

    @Option(names = "--to", paramLabel = COLUMN, description = "Only rows below these leading columns.")
    List<String> to = new ArrayList<>();

    @Option(
            names = "--starts-with",
            paramLabel = "COLUMN=TEXT",
            description = "Only rows in which the column after those of --prefix begins so.")
    List<String> startsWith = new ArrayList<>();

    @Option(
            names = "--where",
            paramLabel = "TEST",
            description =
                    "Only rows in which any column compares so with a value, by =, !=, <, <=, >, >=, or ^= for its beginning. Or a JSON object of values, which may be null. May be repeated.")
    List<String> tests = new ArrayList<>();

    @Mixin
    TopicOptions topics = new TopicOptions();

    @Option(names = "--stale", description = "Take what one node has now, without asking the lock manager.")
    boolean stale;

    final Scan scanOf(Table table) {
        Scan scan = Scan.of(tableName)
                .prefix(TextValues.toColumns(prefix, table))
                .from(TextValues.toColumns(from, table))
                .to(TextValues.toColumns(to, table))
                .startsWith(TextValues.toColumns(startsWith, table));
        for (String test : tests) {
            scan = where(scan, test, table);
        }
        scan = topics.narrow(scan, table);
        return index == null ? scan : scan.index(index);
    }

    private static Scan where(Scan scan, String test, Table table) {
        if (test.startsWith("{")) {
            return scan.where(TextValues.toColumns(List.of(test), table));
        }
        Matcher parts = TEST.matcher(test);
        if (!parts.matches()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "expected a test such as 'since>=17', with no spaces, but found " + Failure.quote(test));
        }
        Matcher foreign = FOREIGN_OPERATOR.matcher(test.substring(parts.start(2)));
        if (foreign.lookingAt()) {
            throw ErrorCode.BAD_REQUEST.failure("a test takes =, !=, <, <=, >, >= or ^=, not " + foreign.group()
                    + ". For a value that begins with such a sign, give a JSON object");
        }
        return scan.where(
                Objects.requireNonNull(RELATIONS.get(parts.group(2))),
                TextValues.toColumns(List.of(parts.group(1) + "=" + parts.group(3)), table));
    }

    final Reads reads(Twinlog db) {
        return stale ? db.staleReads() : db.reads();
    }
}
