# A confined user replaced another user's queue on other brokers

Found by an independent test of the brokers. A review of its fix found the last three ways.

**How it showed.** Bob may use only his own address.

- He declared a queue there, with the name of Ada's idle, auto-created queue on another broker. That broker replaced hers. Her next send was acknowledged and lost, and her consumer got his messages.
- He declared and deleted such a queue, and the other broker deleted Ada's, which was from before the setting `queues`.
- He consumed from the copy of his deleted subscription, whose name Ada had taken since. That declared his in place of hers.
- He gave a name with several `::`. His broker cut some parts off and checked the address. Other brokers cut off one more, and made the queue on Ada's address.

**Cause.** Only the declarer's broker checked rights, and only those to the new queue. Other brokers went by the name.

**Fix.**

- A row of `mqtt_queues` names its declarer. Before a broker replaces a queue on another address, `Declarers` checks that user's permissions, and its roles against `<security-settings>`.
  The copy of a deleted shared queue needs no check, and the broker's journal says which those are.
- A deletion records its address, and ends no unshared queue elsewhere. It does not overwrite a definition with another address.
- A subscriber overrules a definition with another address only if it may delete that queue, and only the definition that was checked.
- A shared queue cannot have `::` in its name.

**Cost.** Two columns, a read before each deletion, and two writes to each other broker's journal. A user that Twinlog does not know replaces no unshared queue on another address.
A broker of 0.6.0 neither records nor checks the declarer.

**Tests.** In `SharedQueuesTest`: `onlyAUserThatMayDeleteAQueueReplacesIt`, `aDeletionLeavesAnUnsharedQueueOnAnotherAddress`, `theSubscriberOfAnOldCopyOverrulesNoOtherUser` and `noNamePutsAQueueOnAnotherAddress`.
