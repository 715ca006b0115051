# After the last embedded node was killed, a closed one still ran

- **Found by** a review, and then shown by a test.
- **How it showed.** Of three nodes in one JVM, two were closed and the third was killed. When `kill()` returned, the second still had its folder and its port.
- **Cause.** That node [serves on after its `close()`](o1-embedded-nodes-closed-in-turn-hang.md). The last `close()` waited for it, and `kill()` did not.
- **Fix.** A `kill()` of the last open node waits for them too. They see the death, and go.
- **Test.** `TwinlogServerTest.aKillOfTheLastOpenNodeLeavesNoClosedOneRunning`
- **Cost.** Such a `kill()` returns later. It gives up after 5 s if they rightly go on waiting, for a silent seat that may hold the memory tables.
