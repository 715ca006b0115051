# A late answer's rows cannot be read after a failover, though nodes know their names (open)

- **Found by** an independent test of the clients.
- **How it showed.** Columns of three tables kept trading names. The lock manager was paused for 2 s, and the next was killed. In each of four runs, 2 to 8 committed calls threw `IllegalStateException` when their rows were read. No value was wrong.
- **Likely cause,** not confirmed. `LateNames.ask` gives up after a second, and keeps to one reader even if that is behind or has just restarted.
- **Fix.** None was tried.
- **Test.** None yet.
