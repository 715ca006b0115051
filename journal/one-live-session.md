# One live session for each client ID

## The problem

With separate stores, a device had a session on each broker that it had visited, and each broker resumed its own. Real brokers showed the results: messages for a subscription that the device had ended elsewhere, a message of QoS 2 that was acknowledged and dropped, and one that arrived twice. A session with no stamp went to whoever came first.
The decisions were spread over seven classes, and each earlier fix had added a case to one of them.

## The rule

`SessionRule` is a pure function of the ID's row, the stored session's stamp and the request. The admission, the audit, the stamping at a join and the discards in the background all ask it.

- The live session is in the store where the device last connected. Any other is outdated, or ended if a clean start came after it.
- A session goes to its owner. If that is unknown, it goes to nobody until an operator names an heir.

`SessionRuleTest` tries every history of five steps over two separate stores and a shared one, with clean starts, sessions that do not last, and expiries, against a model that knows which session is live.

## What a move does

Only the last of these was built. The others were given up on paper.

| option | why not |
| --- | --- |
| Hand the whole session over, and say that it is present | Between the old broker's last message and the new one's first subscription, a publish goes to both or to neither, and "present" would hide that. Closing the gap needs a say in each broker's routing. Backlogs of any size would pass through Twinlog, and a dead broker would still need the last option |
| Treat a move as a clean start | It needs no new state, but destroys messages that their publishers were told are safe. Brokers of 0.7.0 would obey the marks in silence, and an Artemis cluster would lose the backlog that it redistributes today |
| Keep the old session, and drop only its numbers of QoS 2, as Artemis did | The subscriptions stay wrong |
| **Say that there is no session, stop queueing, and keep the backlog** | The device must subscribe again, which MQTT demands of it anyway |

A move is a change of the row's `last`, which 0.7.0 already kept for Artemis. So the two releases read each other's rows. A row of 0.7.0 that has several stores and no `last` does not say which is live, and none of them is resumed.

`hasStaleSession` does not cover outdated sessions, which have a flag of their own. `admit` is not told who shares a store, so a program that was written for 0.7.0 would have discarded a live shared session at every move.

## Open numbers of QoS 2

| option | why not |
| --- | --- |
| Write each number before its PUBREC | It alone covers a dead broker, but every publish would wait for Twinlog and fail with it |
| Ask the old broker for its numbers at each move | Aedes's stores cannot list them, and a broker that has restarted cleanly would have none |
| **A closing connection leaves them in the row** | Nothing is kept for an ID outside its connection, and most closes have nothing to write |

A number alone is not enough. A device that is told of no session may forget its own and use the number again, which is how a message was lost before. So a repeat needs the DUP flag and the same digest of topic and payload.

**A wrong guess:** that the registry would say when a displaced connection has closed. It overwrites the row at once, and hears nothing from the loser. Having every lasting connection confirm its end would cost a write for each disconnect. So the mover asks, by a row in `mqtt_handovers` that the old broker deletes. A row under each broker's lease says that it answers, so nobody waits for a dead broker or for one of 0.7.0.
That row is gone after a reset, which made a live broker look dead in the first version. For a lease's time after a reset, a mover now asks and waits regardless. Without that, 2 of 300 seeds of `FleetSeedsTest` double a message, and with it none of 500.
The first version also tried only once to leave the numbers, and so lost those of a connection that closed in an outage. It now frees the ID after the first try, and goes on trying.

**Another wrong guess:** that receipts could stay in the row while a connection has them. They then [outlived their release](bugs/released-receipts-drop-a-new-message.md) whenever that connection's broker died.

| from the CONNECT to the CONNACK, in ms | p50 | p99 |
| --- | --- | --- |
| The same broker | 0.6, 0.7 | 1.3, 1.9 |
| A move, after the old connection has closed | 3.9, 4.9 | 5.4, 7.3 |
| A move that displaces it | 5.2, 5.4 | 7.5, 10.2 |

These are two rounds of 500 connections each through the Java library, against one node on a busy machine. A cold round before them had medians of 4.6, 9.7 and 7.0.

## Unknown owners

After a restore, the danger is a broker that has yet to say anything, so its own announcement comes too late. `mqtt_stores` names the cluster in which each broker last listed its sessions, and a restore makes all of those wrong at once.

The row of the empty ID could not serve for that. Aedes enters it at each start while it lists, and refusing every unknown ID meanwhile would have made each restart an outage for devices that keep no session.

Letting a stranger in, and evicting it once the list arrives, would spare the wait. But the owner is refused for as long as the stranger stays, which is the bug itself. So an admission [asks the awaited brokers](bugs/an-awaited-list-blocks-new-client-ids.md) about its ID, and is refused only if one does not answer.
