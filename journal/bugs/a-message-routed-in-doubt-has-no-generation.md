# A message that is routed just after a new consumer could reach a successor

**Partly fixed.** It is what [the marks of generations](a-bridge-keeps-a-deleted-backlog.md) left.

**How it showed.** In an Artemis cluster, a durable subscription got a consumer or a copy. Before a broker had read the subscription's row again, it routed a message, which then waited in a bridge while the subscription was deleted and made again.
The new one got it. None was lost.

**Cause.** The consumer may be a successor's, and Artemis's news does not say. A mark of the old generation would then take a message from a live subscription, so the message got none. No publish may wait for the read.

**Fix.** Such a message gets two marks. Either can show that it is older than a deletion, and neither can say so of a later one.

- A placeholder. The sender's next read bounds its generation, and `LateMarks` keeps that in the journal. It is also each bridge's transformer, and fills the placeholder in as the message leaves.
  We had thought that a plugin cannot change a message in a bridge, but a cluster's bridge looks its transformer up in the service registry, by its queue's name.
- The latest that the cluster's time can have been at the sender's last news of that name (`ClusterTime`): its last reading, and the time since with a tenth added. The subscription's row keeps the cluster's time of its last deletion, and a successor turns earlier messages away.
  This needs nothing more of the sender, so it covers one that stops or stays cut off, and a message that leaves before the read and then waits in a second bridge. No wall clock can lower the bound.
  At first it was the time of the routing, whose error grew for as long as the sender was cut off. But only news raises the doubt, so a message can be for no later subscription than the last news was.

A broker that has not reached Twinlog since its start has no reading. It waits a second for one, and then refuses its clients' sends to an address with a shared subscription. It admits no user of Twinlog in that state anyway.

**Options that lost.**

- Wall clocks in place of the cluster's time. A sender with a slow clock would set a live subscription's messages aside.
- A stamp on the news of each consumer, which its broker would resolve. `ClusterConnectionImpl.doConsumerCreated` copies six fixed properties, and the replay after a reconnection makes its news afresh, so Artemis carries no stamp. It would not help if that broker is cut off too.
- A reading kept in the journal, in place of that refusal. Only a wall clock can say how old it is after a restart, and one that was set back would take messages from a live subscription.
- The message's age as it leaves the bridge, which the receiver would turn into a time. One cut usually stops both the bridge and the readings, so the error would be the same.
- The time alone. It cannot order a message and a deletion that are less than 0.2 s apart, which the read does.

**Cost.** A write to the journal for each read that a message has waited for, and 16 more bytes in such a message. A clustered broker with a shared subscription reads the cluster's time once a second. The table of queues has one more column.

**What is left.** [A refusal would end it](../no-fix-arguments-artemis.md), and nothing less can. Let the sender and the consumer's broker both be cut off from Twinlog. A consumer comes, the sender routes a message to it, and the consumer leaves. Elsewhere, the subscription is deleted and declared again.
In one run that comes just after the message, which the successor must then not get. In another it comes just before the consumer, which is then the successor's, and the message must be delivered.
No broker sends or hears anything in one run that it does not in the other. Only clocks differ, and if the two times lie within the error of the sender's bound, the second run with a slower clock gives the same readings as the first.
So any rule errs in one of them, and ours delivers. Refusing the consumer or the message instead would stop queues in every outage of Twinlog, and refusing the successor would let one dead broker block a name for good.

The deletion must follow the news within 0.2 s, plus a tenth of the time for which the sender had been cut off when it got that news, plus any time for which the cluster's clock has stood still since its reading. So it takes a sender that hears its peers and not Twinlog, and a bridge that then stalls.
A broker with no reading still takes what a bridge from outside its cluster sends, since that would not send it again.
Within that, the message is kept out only if the sender reads the row before the successor is declared and before the message leaves.

**Tests.** In `ClusteredQueuesTest`: `norWhatWasRoutedJustAsANewConsumerWasHeardOf`, `norWhatWasRoutedBetweenNewsOfAConsumerAndTheNextRead`, `aSuccessorGetsNothingFromABrokerThatMadeNoReadBeforeIt` and `aSuccessorGetsWhatWasRoutedForItInDoubt`. Also `norFromOneThatHasBeenCutOffForHours` and `oneThatHasYetToReachTwinlogRefusesOnlyASendToASubscription`. `ClusterTimeTest` has the clocks. `norIfItHearsOfAConsumerAfterThoseHours` is expected to fail.
