# When a receipt of QoS 2 ends

**The problem.** A receipt lets the next broker know a repeat. Independent tests showed it failing both ways. [One that lasts too long](bugs/a-receipt-outlives-its-message.md) drops a new, equal message. [One that comes too late](bugs/a-slow-or-stopped-broker-doubles-qos-2.md) doubles a repeat.

**The rule.** A device's receipts have one owner at a time: its row, one connection, or that connection's adapter. Whoever hands them on keeps no copy. A broker that needs them from a live owner waits, and then refuses the device. `Handovers` has this for both brokers.

## A receipt that the device never uses again

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| Drop it when the CONNACK says that there is no session | Every move says that, and many clients repeat their messages all the same |
| Drop it at the device's first other packet | Clients subscribe or publish in their handler of the CONNACK, before they repeat |
| Drop it some seconds after the CONNACK | A repeat that comes later on the same connection would be doubled, and a silent link proves nothing |
| Pass it on only once | A device whose link breaks twice would have its message doubled |
| **Keep it for the connection, and pass it on unless the device has gone on** | Within a connection it is always safe, since a new message's first try comes before its repeat and replaces it. TCP's order then shows that the device had three seconds to repeat, and sent something else |

The three seconds begin again at each repeat, since some clients send theirs one by one and wait for each answer. At first only a packet with DUP counted, which [doubled the messages of a client that sets none](bugs/slow-repeats-without-dup-are-doubled.md). The seconds were chosen, not measured. [What is left](bugs/a-forgotten-receipt-lasts-three-seconds.md) cannot be decided from the packets.

The adapter has its own copy of this test, since only it sees Aedes's packets. At first it also applied it to the store's own numbers when Aedes had said that there is no session, which [doubled late repeats](bugs/a-late-repeat-without-dup-is-doubled.md). Now the CONNACK says that such a session is present. On Redis the adapter lists its numbers itself, since a killed broker hands none back.

## An owner that does not answer

| option | why not |
| --- | --- |
| Go on after a lease's time, as 0.8.0 did | A stall of 3 s doubled messages among healthy brokers |
| Count a message as taken while its store has yet to answer | It is lost if the store then fails |
| Give the message up instead | A shared Redis may still store it, and the next broker would then take the repeat for published |
| Have the agent give up on an adapter that is silent for a lease's time | A pause would again cost a wrong answer, and not only time |
| **Refuse the device** | It tries again, and stopping the broker ends the wait |

The wait is twice the lease's time, so that a device whose broker has just died is not refused.
