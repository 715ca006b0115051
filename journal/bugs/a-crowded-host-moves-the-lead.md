# A crowded host moves the lead for no gain

- **Found by:** an independent test of nodes that are short of processor time.
- **How it showed:** Nine nodes shared their cores with busy processes. The lock manager handed over because it was "short of processor time", to a node that was as short of it.
- **Cause:** It compared its own loop's lateness with that of idle followers, and a crowded host wakes idle threads first.
- **Fix:** A follower's lateness counts eightfold, for the load that it would get. Stalls and delays that this could explain are not taken for the network's. See [lossy zones](../lossy-zones.md#a-crowded-host).
- **Test:** `SickMachineTest.theLeadStaysOnAHostThatKeepsEveryNodeWaitingAndItsLeaderLongest`
- **Cost:** A starved lock manager keeps the lead if most followers' loops are themselves over 2.5 ms late.
