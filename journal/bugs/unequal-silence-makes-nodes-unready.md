# Nodes that differed in --silence-ms were not ready

- **Found by** an independent test of the commands.
- **How it showed.** Beside seats with 5000, a seat and a replica with the default were not ready in 68 and 63 looks of 100, and the seat called running seats silent.
- **Cause.** Each node sent by its own `Pace`, and judged the others by it too.
- **Fix.** A node still judges by its own setting. It tells that setting in its reports and pulls, and the others send beacons, heartbeats, orders and empty replies often enough for the shortest (`Context.sendingPace`).
  The field ends the message, where older nodes ignore it, and is left out at the default. On processes both nodes were then ready in 100 looks of 100.
- **Why it needs no feature level.** The decoders of 0.4.0 never look past the last field that they know, in a report or a pull, and nothing of it is stored.
  On processes, a rolling upgrade from 0.4.0 with a silence of 1500 ms and a new replica kept its epoch and its row, and no node logged an error.
- **Not chosen.** All could go by the longest setting. One mistyped node would then slow every failover, and timeouts would change under running elections.
- **Test.** `SettingsTest`: `aNodeWithAShorterSilenceThanTheOthersStaysReady`, `soDoesAReplica`, `aNodeWithALongerSilenceRepeatsItsOrdersOftenEnough` and `aMajorityWithAShorterSilenceKeepsItsLeader`.
- **Cost.** More idle messages while the settings differ. A node of 0.4.0 with the longer setting does not adapt.
