# Overload: where the queue stands

> **Overturned in part.** The client's window gave way to [credit from the lock manager](fair-shares.md#credit).

The figures are from a machine that other work kept at a load of 20 to 45 on 32 cores, with three nodes on six of them. Each is one run, so compare only large differences.

## The problem

In 0.2.0, 36 clients made 150,000 calls at once with a timeout of 300 ms, and retried on any error. That became seven million commits, the last of them 71 s after the clients had left.
A timeout began only when the node took the call, so nothing ever died in a queue.

## Deadlines without wall clocks

The node tells its steady clock after the welcome and after each ping. A reading is always older than its arrival, so it gives a lower bound, and the client stamps its calls with that bound.
The bound is behind by the way back, which is the time that the answer will need. The best reading is kept, and loses a thousandth of its age for drift.

- A poor reading makes calls seem older than they are. The first is often poor, since a new JVM is loading classes, so the client pings again at once. It also pings after any `timed_out`, and retries a call that was refused far too early.
- A node whose clock stood still would make a kept reading too late for ever. A later reading that is below the bound for the moment of its ping disproves the old one.
- The margin for the answer was a tenth of what was left, so a call that had waited got almost none. It is now a tenth of the whole timeout.

## Shedding on the node is not enough

`bench measure retry-storm --nodes 3 --cores-per-node 2 --seconds 5` offers five times the peak, and tries each call up to three times.

| The queue stands | Share of the peak answered in time | Load of the machine |
| --- | --- | --- |
| On the node, which refuses what is out of time | 0.51 | 45 |
| **In the client, behind a window that adapts** | 0.87 | 45 |
| The same, with the first form of the window | 0.99 | 21 |

The first row is the second with `Window.hasRoom` always true and `isHopeless` always false. Commits equalled answers in both, so the rest of the node's time presumably went on reading and refusing
calls. The target is 0.9, and has not been measured on a quiet machine.

The burst of 150,000 calls:

| Client | Nodes | Commits for each call | Drained in |
| --- | --- | --- | --- |
| New | New | 1.01, 1.00, 1.00 | 3.1, 4.2, 3.2 s |
| 0.2.0 | New | 1.00, 1.00 | 3.1, 3.8 s |
| New | 0.2.0 | 1.43, 1.13 | 5.3, 2.8 s |

With a long timeout the same calls took 3.1 to 4.1 s on the new nodes, and the first fifth was answered after 0.4 s on average against 2.9 s for the last.

## The window

For single calls, [credit](fair-shares.md#credit) has since replaced it.

Each answer says how many of the client's calls ran while this one was in flight, and so how many would run in a quarter of the timeout. That is the window. With the default timeout of 10 s it hardly ever closes.

Halving it at each refusal had been ruled out [before](client.md#under-overload), since a window full of stalled disk commits would hold up memory transactions. Two rules answer that. A call that a later one has
overtaken does not count, and the window is ignored when nothing has run for 250 ms. Serving the newest call first was not tried, since calls should run roughly in the order in which they were made.

The first form (5bb3dc53) passed on real processes and failed two tests that were written afterwards:

- It set the window from every slow answer, which keeps whatever shares the clients happen to have. In the simulator one client got a sixth of the mean. The window now creeps up by its square root until answers
  take two fifths of the timeout, and is then cut back.
- It sent any call that had half of its time left. With commits of 200 ms and no queue at all, every call was then late, and nothing got through. A call now needs a quarter more than the last one took.

Reads that any node answers have no such window. They wait for no commit, so the node's shedding is all that they get.

## Two things that looked finished

A goodbye was lost if it arrived while a large answer was still going out: the session had put those bytes aside, and dropped them at the close. Real sockets did not show it in 200 tries, and the simulator did at the fifteenth client.

The simulator's check for dead calls has two halves, and one could not fail: it asked for log entries before they were readable. That was found only by making the node run late calls on purpose. Random seeds seldom have a dead call.
Without stamps 1 seed in 160 failed, so `StormTest` runs the same check where calls die by the thousand.
