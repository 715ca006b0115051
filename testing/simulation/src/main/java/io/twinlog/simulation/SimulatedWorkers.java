package io.twinlog.simulation;

import io.twinlog.node.Node;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.Threads;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Task;
import java.util.ArrayList;
import java.util.List;

/**
 * A node's workers, on the one thread of the simulation. They take steps of a call or two in random order, and are
 * sometimes left in the middle of a batch, holding latches, while the loop runs and messages arrive. The jobs of helpers advance in the same way, a few rows at a time.
 */
final class SimulatedWorkers implements Threads {
    private static final int MOST_WORKERS = 4;

    /** A little more than one batch. */
    private static final int STEPS_PER_PASS = 80;

    private static final int MOST_STEPS_OF_JOB = 200;
    private static final double CHANCE_OF_PAUSE = 0.05;

    private final Task task;
    private final Dice dice;
    private final int count;
    private final int helpers;
    private List<Worker> workers = List.of();
    private final List<Job> jobs = new ArrayList<>();
    private boolean movedOutOfTurn;

    /** @param shareOneThread otherwise the node believes that each worker has a processor */
    SimulatedWorkers(Task task, Dice dice, boolean shareOneThread) {
        this.task = task;
        this.dice = dice;
        this.count = shareOneThread ? MOST_WORKERS : dice.nextInt(1, MOST_WORKERS + 1);
        this.helpers = shareOneThread ? 0 : count - 1;
    }

    void drive(List<Worker> made) {
        workers = made;
    }

    long workDone() {
        long work = 0;
        for (Worker worker : workers) {
            work += worker.workDone();
        }
        return work;
    }

    Worker any() {
        return workers.get(dice.nextInt(count));
    }

    /** Runs a batch on each worker and then the loop, and returns the nanoseconds until one of them wants another pass. */
    long pass(Node node) {
        long sleep = Long.MAX_VALUE;
        List<Worker> busy = new ArrayList<>(count);
        for (Worker worker : workers) {
            long wait = worker.poll(1);
            if (wait == 0 && worker.isInBatch()) {
                busy.add(worker);
            } else {
                sleep = Math.min(sleep, wait);
            }
        }
        for (int turns = busy.size() * STEPS_PER_PASS / 2; turns > 0 && !busy.isEmpty(); turns--) {
            int chosen = dice.nextInt(busy.size());
            long wait = busy.get(chosen).poll(dice.nextInt(1, 4));
            if (wait > 0 || !busy.get(chosen).isInBatch() || dice.chance(CHANCE_OF_PAUSE)) {
                busy.remove(chosen);
                sleep = Math.min(sleep, wait);
            }
        }
        for (int turns = jobs.isEmpty() ? 0 : dice.nextInt(2 * jobs.size() + 1); turns > 0; turns--) {
            advanceAnyJob();
        }
        sleep = Math.min(sleep, node.poll());
        boolean more = !busy.isEmpty() || !jobs.isEmpty() || movedOutOfTurn;
        movedOutOfTurn = false;
        return more ? 0 : sleep;
    }

    @Override
    public int workers() {
        return count;
    }

    @Override
    public void onLoop(Runnable work) {
        task.deliver(work);
    }

    @Override
    public void onWorker(int worker, Runnable work) {
        task.deliver(work);
    }

    @Override
    public int helpers() {
        return helpers;
    }

    @Override
    public void help(int helper, Job job) {
        jobs.add(job);
    }

    private void advanceAnyJob() {
        if (!jobs.isEmpty()) {
            int chosen = dice.nextInt(jobs.size());
            if (!jobs.get(chosen).run((int) dice.spread(1, MOST_STEPS_OF_JOB))) {
                jobs.remove(chosen);
            }
        }
    }

    @Override
    public void awaitWorkers(int times) {
        advanceAnyJob();
        movedOutOfTurn = true;
        var _ = any().poll(1);
    }
}
