# IDs stayed taken after a broker was stopped and started in its JVM

- **Found by** an independent test with real brokers.
- **How it showed.** The broker was stopped and started while 6,000 devices connected. 161 IDs were then never admitted again.
- **Cause.** A stop ends the event loops, so some connections never gave their places in `LocalIds` up. That belonged to the plugin, which outlives a stop.
- **Fix.** It belongs to the `Store`, which each start makes anew.
- **Test.** `PluginLifeTest.aPlaceThatAStopLeftTakenIsFreeAfterTheNextStart`
