package io.twinlog.transactions.execute;

import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * What a run did, worked out from its frame afterwards, so that the runs which nobody looks at pay nothing. A run that stopped
 * early is taken to have gone on.
 *
 * @param program its steps on all branches, such as {@code get users, put clients ×2}
 * @param uses those on the branches that it took
 */
public record RunOutline(String program, List<Use> uses) {
    public static final RunOutline NONE = new RunOutline("", List.of());

    private static final int MOST_CHARS = 160;
    private static final int MOST_KEYS = 8;
    private static final int MOST_USES = 16;

    /** Nothing is charged for showing a key, and a program may repeat a long one in each of its steps. */
    private static final int MOST_STEPS_WITH_KEYS = 32;

    public enum Kind {
        READ,
        WRITE,
        /** A scan, a count, or a delete by prefix. */
        RANGE
    }

    /** @param key as a message shows it; empty for a range, and for the later steps of a long run */
    public record Use(String table, Kind kind, int steps, String key) {}

    /** Call it before any other frame runs. It changes nothing that the run's commit or its repeat depends on. */
    public static RunOutline of(CallFrame frame) {
        Plan plan = frame.plan();
        if (plan == null) {
            return NONE;
        }
        Words words = new Words();
        words.add(plan.actions());
        List<Use> uses = new ArrayList<>();
        try {
            addUses(plan.actions(), frame, uses);
        } catch (RuntimeException unknown) {
            // The run failed at this step too, or the step has a value that exists only during a run.
        }
        return new RunOutline(words.finish(), uses);
    }

    private static void addUses(Action[] actions, CallFrame frame, List<Use> uses) {
        for (Action action : actions) {
            if (action instanceof Action.BeginningRecord) {
                return;
            } else if (action instanceof Action.Branch branch) {
                addUses(
                        CompiledCondition.holds(branch.check(), frame) ? branch.then() : branch.otherwise(),
                        frame,
                        uses);
            } else if (action instanceof RowAction row) {
                boolean writes = row.operation().writes() || row.operation() == Step.RowOperation.GET_FOR_UPDATE;
                add(
                        row.table().name(),
                        writes ? Kind.WRITE : Kind.READ,
                        showsNextKey(uses)
                                ? ValueText.ofKey(row.table().name(), row.key().bytes(frame))
                                : "",
                        uses);
            } else if (!rangedTable(action).isEmpty()) {
                add(rangedTable(action), Kind.RANGE, "", uses);
            }
        }
    }

    private static boolean showsNextKey(List<Use> uses) {
        return uses.size() < MOST_KEYS && uses.stream().mapToInt(Use::steps).sum() < MOST_STEPS_WITH_KEYS;
    }

    private static void add(String table, Kind kind, String key, List<Use> uses) {
        for (int i = 0; i < uses.size(); i++) {
            Use use = uses.get(i);
            if (use.kind == kind && use.key.equals(key) && use.table.equals(table)) {
                uses.set(i, new Use(table, kind, use.steps + 1, key));
                return;
            }
        }
        if (uses.size() < MOST_USES) {
            uses.add(new Use(table, kind, 1, key));
        }
    }

    /** Empty for a step of another kind. */
    private static String rangedTable(Action action) {
        return switch (action) {
            case ScanAction scan -> scan.bounds().table().name();
            case CountAction count -> count.scan().bounds().table().name();
            case DeletePrefixAction delete -> delete.bounds().table().name();
            default -> "";
        };
    }

    /** Names steps, and counts those that repeat. */
    private static final class Words {
        private final StringBuilder text = new StringBuilder();
        private String verb = "";
        private String table = "";
        private int repeats;

        void add(Action[] actions) {
            for (int i = 0; i < actions.length && text.length() < MOST_CHARS; i++) {
                Action action = actions[i];
                if (action instanceof Action.BeginningRecord) {
                    return;
                } else if (action instanceof Action.Branch branch) {
                    add(branch.then());
                    add(branch.otherwise());
                } else if (action instanceof RowAction row) {
                    add(row.operation().name(), row.table().name());
                } else if (!rangedTable(action).isEmpty()) {
                    add(
                            action instanceof ScanAction
                                    ? "scan"
                                    : action instanceof CountAction ? "count" : "delete prefix",
                            rangedTable(action));
                }
            }
        }

        private void add(String nextVerb, String nextTable) {
            if (!nextVerb.equals(verb) || !nextTable.equals(table)) {
                endRepeats();
                verb = nextVerb;
                table = nextTable;
            }
            repeats++;
        }

        private void endRepeats() {
            if (repeats > 0) {
                text.append(text.isEmpty() ? "" : ", ")
                        .append(verb.toLowerCase(Locale.ROOT).replace('_', ' '));
                text.append(' ').append(table).append(repeats > 1 ? " ×" + repeats : "");
                repeats = 0;
            }
        }

        String finish() {
            endRepeats();
            return text.length() > MOST_CHARS ? text.substring(0, MOST_CHARS) + "..." : text.toString();
        }
    }
}
