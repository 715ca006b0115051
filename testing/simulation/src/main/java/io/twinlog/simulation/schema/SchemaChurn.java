package io.twinlog.simulation.schema;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.schema.Move.Success;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Works in rounds. Each sends several calls at once, one of which may change the schema, and then replays their answers
 * on the model in the order of their versions. After an answer that has no place in that order, it takes a new table.
 */
public final class SchemaChurn {
    /** So long that a call must be answered by the cluster, not by its deadline. */
    private static final Duration TIMEOUT = Duration.ofMillis(Limits.CALL_TIMEOUT_MS);

    private static final long SPREAD = 3 * MILLISECOND;

    private final World world;
    private final Twinlog db;
    private final Scheduler scheduler;
    private final Dice dice;
    private final boolean recordsMayBeDropped;
    private final BooleanSupplier wereFull;
    private final boolean dawdles;
    private final boolean loadsInBulk;
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private Moves moves;
    private Model model;
    private Version latest = Version.ZERO;
    private int tables;
    private boolean running;

    /**
     * @param recordsMayBeDropped whether sessions end so soon that an unknown outcome is a fair answer
     * @param wereFull whether the memory tables have been nearly full since it was last asked
     */
    public SchemaChurn(
            World world, Twinlog db, Scheduler scheduler, boolean recordsMayBeDropped, BooleanSupplier wereFull) {
        this.world = world;
        this.db = db.withTimeout(TIMEOUT);
        this.scheduler = scheduler;
        this.dice = world.diceFor("schema churn");
        this.recordsMayBeDropped = recordsMayBeDropped;
        this.wereFull = wereFull;
        this.model = new Model();
        this.dawdles = dice.chance(0.2);
        this.loadsInBulk = dice.chance(0.05);
        this.moves = new Moves(this.db, dice, "churn");
    }

    public void start() {
        running = true;
        rest();
    }

    /** Completes once every call has been answered and checked. */
    public CompletableFuture<Boolean> finish() {
        if (!running) {
            finished.complete(true);
        }
        running = false;
        return finished;
    }

    private void rest() {
        scheduler.schedule(dice.between(1, SPREAD), () -> {
            if (!running) {
                finished.complete(true);
            } else if (dice.chance(0.1)) {
                describe();
            } else {
                sendRound(new ArrayList<>(), dice.pick(1, 3, 6, 10), !model.exists() || dice.chance(0.35));
            }
        });
    }

    private void describe() {
        var _ = moves.describe()
                .whenComplete((check, error) -> world.after(0, () -> {
                    model.noteFullness(wereFull.getAsBoolean());
                    if (error == null) {
                        check.accept(model);
                    }
                    rest();
                }));
    }

    private void sendRound(List<Move> round, int left, boolean changesSchema) {
        if (left == 0) {
            var _ = CompletableFuture.allOf(round.stream().map(Move::answer).toArray(CompletableFuture<?>[]::new))
                    .whenComplete((_, _) -> world.after(0, () -> judge(round)));
            return;
        }
        boolean changesNow = changesSchema && dice.nextInt((left + 1) / 2) == 0;
        round.add(changesNow ? anyChange() : anyMove());
        world.after(dice.spread(1000, SPREAD), () -> sendRound(round, left - 1, changesSchema && !changesNow));
    }

    private Move anyChange() {
        return model.exists() && dice.chance(0.4) ? moves.addOrDropExtra(model) : moves.changeSchema(model);
    }

    private Move anyMove() {
        if (dice.chance(model.hasExtra() ? 0.25 : 0.03)) {
            return moves.raiseExtra();
        }
        if (dawdles && dice.chance(0.02)) {
            world.trace().note("* a transaction is abandoned with its locks");
            moves.abandon();
        }
        if (loadsInBulk && dice.chance(0.03)) {
            return moves.putMany();
        }
        return switch (dice.nextInt(12)) {
            case 0, 1, 2 -> moves.put();
            case 3, 4 -> moves.delete();
            case 5 -> moves.deleteGroup();
            case 6 -> moves.audit(true);
            case 7 -> moves.count(dice.nextBoolean());
            case 8 -> moves.audit(false);
            default -> moves.interact(this::pause);
        };
    }

    /** Now and then longer than a transaction may be idle. */
    private CompletableFuture<Boolean> pause() {
        CompletableFuture<Boolean> over = new CompletableFuture<>();
        long longest = dawdles && dice.chance(0.05) ? 2L * Limits.TRANSACTION_IDLE_MS * MILLISECOND : SPREAD;
        world.after(dice.between(1, longest), () -> over.complete(true));
        return over;
    }

    private void judge(List<Move> round) {
        round.forEach(move -> world.trace()
                .detail(
                        "churn: {}: {}",
                        move.name(),
                        succeeded(move) ? move.answer().join().version() : error(move)));
        model.noteFullness(wereFull.getAsBoolean());
        if (round.stream().filter(this::leavesDoubt).toList().isEmpty()) {
            replay(round);
        } else {
            moves = new Moves(db, dice, "churn" + ++tables);
            model = new Model();
        }
        rest();
    }

    private boolean leavesDoubt(Move move) {
        if (succeeded(move)) {
            return move.answer().join().version().position() >= Version.END_OF_EPOCH;
        }
        if (error(move).outcome() == Outcome.UNKNOWN && !recordsMayBeDropped) {
            throw new AssertionError("model: an outcome is unknown, though no record was dropped", error(move));
        }
        return error(move).outcome() != Outcome.NOT_APPLIED;
    }

    /** A refusal has no version, so it is enough that it was true at some step of the replay. */
    private void replay(List<Move> round) {
        List<Move> unexplained =
                new ArrayList<>(round.stream().filter(move -> !succeeded(move)).toList());
        unexplained.removeIf(this::explained);
        List<Success> inOrder = round.stream()
                .filter(SchemaChurn::succeeded)
                .map(move -> move.answer().join())
                .sorted(Comparator.comparing(Success::version).thenComparing(success -> !success.wrote()))
                .toList();
        for (Success success : inOrder) {
            if (success.version().compareTo(latest) < (success.wrote() ? 1 : 0)) {
                throw new AssertionError("model: versions went back\n" + success.version() + " follows " + latest);
            }
            latest = success.version();
            model.enter(latest.epoch());
            success.replay().accept(model);
            model.noteDuplicates();
            unexplained.removeIf(this::explained);
        }
        if (!unexplained.isEmpty()) {
            Move move = unexplained.getFirst();
            throw new AssertionError("model: a refusal had no cause\n" + move.name(), error(move));
        }
    }

    private boolean explained(Move move) {
        ErrorCode code = error(move).code();
        return switch (code) {
            case NO_SUCH_TABLE -> !model.exists();
            case NO_SUCH_COLUMN -> model.exists() && !model.hasExtra();
            case NO_SUCH_INDEX ->
                model.exists()
                        && (!model.indexed()
                                || model.mayHaveFailedAs(
                                        String.valueOf(error(move).getMessage())));
            case INDEX_NOT_READY -> model.mayBeUnready();
            case UNIQUE_VIOLATION -> move.puts().stream().anyMatch(model::wouldBreakUniqueness);
            default -> code.retryable();
        };
    }

    private static boolean succeeded(Move move) {
        return !move.answer().isCompletedExceptionally();
    }

    private static TwinlogException error(Move move) {
        if (move.answer().exceptionNow() instanceof TwinlogException error) {
            return error;
        }
        throw new AssertionError("model: a call threw", move.answer().exceptionNow());
    }
}
