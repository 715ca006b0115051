# During an upgrade, nodes and commands handed out what 0.7.0 misreads

- **Found by** an independent test of the operator's tools.
- **How it showed.** At level 6, `credentials grant` with a mandate locked the token out of every node of 0.7.0. A watch got cursors, which those nodes refuse.
- **Cause.** Neither looked at the level.
- **Fix.** `add` and `grant` refuse a mandate below level 7. A watch over HTTP gives cursors from that level on.
- **Cost.** None.
- **Test.** `UnfinishedUpgradeTest`.
