# No clean start ends a session that Aedes stored before it had the adapter

**How it showed.** A device stored a session on a plain Aedes, whose store outlasted it. Aedes came back with the adapter. The device made a clean start on a broker with another store, returned, and was given its old session. A device that had first resumed its session through the adapter was rightly given none.

**Cause.** A clean start marks only the brokers that `mqtt_sessions` lists, and leaves no trace if there is no row. The agent had no way to list older sessions. Artemis had one, its `SessionAudit`, but first ran it a minute or two after its start.

**Fix.** A broker that has not listed its sessions says so in the row of the empty client ID. Every broker watches that row, and counts those that it names as holders of every ID. So a clean start marks them, and the rest works as before.
The agent's request `stored` sets that state, or lists IDs and ends it, through `SessionAudit.list`. The adapter counts the store's clients at its first start, and notes in the store if there were none. An audit asks the adapter about each mark, and removes those that ended no session, so that made-up IDs do not fill the table.
A restored table also lacks sessions, those that began after its backup. So the store's note names the cluster, and the agent tells the adapter when that has changed.
Artemis now audits as it starts, and names itself in that row while it lists many sessions.

**Options that lost.**

| option | why not |
| --- | --- |
| List each store's clients | By their sources, `getClientList` takes one topic in the stores for memory, Level and Redis, and Redis's keeps its connection private. Only MongoDB's lists all. So at first a list was only the option `storedClients`. See below |
| Discard each session that is not listed | It loses the messages of devices that made no clean start |
| Record every clean start | Each would wait for a disk, in every fleet, for ever |
| Read the empty ID's row in each admission | One more step on one hot key, for ever. It would only move the moment at which a broker has joined by the watch's delay |

**Since 0.8.0** a session with no known owner goes to nobody, so a list is needed, and the adapter makes it wherever it can. It scans Redis's set of clients on the connection that it already uses for its scripts. It calls `getClientList` with no topic, and trusts the answer if that has the reserved ID.
The store in memory has no such call. But it was empty when the process began, so the adapter keeps the IDs that it has let into it, which a restore of the cluster needs. `adapters/test/older-sessions.test.js` has those cases.
The list is made at each start, since an Aedes without the adapter may have used the store. With 20,000 sessions on Redis, `ready` took 21 s when all needed stamps, and 14 s for the next broker (one run, on a crowded machine).

**Cost.** One more watch for each broker. While a broker is named in that row, a clean start elsewhere waits for a disk commit, unless the ID already has the mark. With one node on a crowded machine, the median clean start took 11 to 15 ms then, and 6, 9 and 18 ms otherwise, so the noise hides it.
Listing 20,000 IDs took 11.4 s with a round trip for each, and 4.5 s with one for each 64, in one run each.
A clean start from before the broker first joined is still unknown to it, since nobody had a reason to record it.

**Test.** The last three cases of `adapters/test/stored-sessions.test.js`, with real agents and Aedes, and `BrokerTest.aCleanStartDuringTheFirstAuditEndsAnOlderSession`.
With a real Redis and with Level, the earlier adapter resumed the ended session, and this one did not. It was also right with a real MongoDB, and with both forms of `storedClients` in the manual. The first fix (92d9107d) still resumed a session after a restore.
