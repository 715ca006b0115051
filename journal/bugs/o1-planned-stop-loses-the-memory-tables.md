# A planned stop lost the memory tables

- **Found by** an independent test of the commands.
- **How it showed.** SIGTERM with one of three nodes away, or to two at once, emptied the memory tables.
- **Cause.** The guard polled the status from outside the loop. It gave up after 8 or 60 s, counted a seat that was stopping, and did not wait at all if the loop was slow.
- **Fix.** `StopGuard` is part of the core and has no time limit. Nodes report their wish to stop, and claim their turn before they look at the others, so two cannot go at once. All go when every running node wishes it, and a second signal forces one. One step, with an order by name, was not enough: with uneven delays three of five can each count on the next.
- **Test.** `PlannedStopTest`, and `PlannedRestartTest.aNodeThatHoldsTheMajorityStopsOnlyAtASecondSignal`
- **Cost.** A stop takes one more round trip. A script that stops a whole cluster must signal every node before it waits for any, and that takes a minute if a seat has just fallen silent. Nodes of 0.4 take no part, and keep their old guard.
