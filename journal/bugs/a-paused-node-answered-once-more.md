# A paused node answered once more

**Fixed.** The launcher was wrong, and the node was not.

- **Found by** a run of CI on a machine that was twice as slow as usual.
- **How it showed.** `StoredSessionsTest.aHeldWillOutlastsARestartAndIsJudgedAfterIt` pauses the node, and makes three wills due. It found two of them held. The first was missing, and two later tests failed for the broker that it had left stopped.
- **Cause.** `LocalCluster.pause` returned when `kill -STOP` had. Linux gives that signal to one thread, and stops the others only when that one gets a core. So the node could still answer for the first will. That this is what happened in that run is inferred.
- **Evidence.** A process whose main thread was starved echoed a byte after `kill` had returned in 8 tries of 30.
- **Fix.** `Signals.freeze` waits until no thread can run. The launcher, the fault runner's recorders and the brokers' tests use it, and the adapters' harness does the same.
- **Cost.** A pause takes some milliseconds longer.
- **Test.** `SignalsTest`.
