# The arguments that no fix exists, for Artemis

Each was read by somebody who had not written it, and tried against a refusal and a wait.

| argument | verdict |
| --- | --- |
| [A former user keeps a claim after a restore](bugs/a-restore-gives-an-id-to-its-former-user.md) | Falls. Fixed |
| [A replaced session keeps its stamp](bugs/a-replaced-session-keeps-its-stamp.md) | Falls. Fixed |
| [A send meets its queue's replacement](bugs/a-send-meets-its-queues-replacement.md) | Falls. Partly fixed |
| [A message that was routed in doubt reaches a successor](bugs/a-message-routed-in-doubt-has-no-generation.md) | Falls to a refusal. Partly fixed |
| [A message of QoS 2 that never arrived is set aside](bugs/an-old-backlog-repeats-qos-2.md) | Stands |
| [The journal holds the passwords of held wills](bugs/a-rehash-loses-a-held-will.md) | Stands |
| [Messages that permissions hold back stay in their queue](bugs/held-back-messages-stay-in-their-queue.md) | Stands |
| [A client that fails after taking its ID has displaced the owner](bugs/a-client-that-fails-after-taking-its-id-has-displaced.md) | Stands for a client that leaves. Not shown for the rest |
| [A broker that is down keeps client IDs refused](bugs/an-awaited-list-blocks-new-client-ids.md) | Stands |

## A former user after a restore

The argument was that a refusal would stop the fleet for one broker that is down. That is a cost, and no proof. IDs with no known owner already waited for that broker, with a command to end the wait.
It also passed over the usual case, in which the broker is up and can answer for one ID long before its list is whole.

We looked at admitting the former user, and taking its claim away once the list comes. It would have had another's ID meanwhile, and the session that it began would have to be destroyed.

## A message in doubt

The two runs of the argument do look alike, but it assumes that the send must succeed. A sender that refuses each message for a subscription that it is in doubt about never errs.

| option | outcome, on paper |
| --- | --- |
| Refuse the send while the row cannot be read | Right. But one new consumer in an outage then stops every publisher to the address, for all its other subscriptions too, and closes those of MQTT 3.1.1. Sends go on in an outage today, and three tests hold that |
| Refuse only after 10 s of doubt, and make a successor wait 1.2 s after the deletion | Spares short outages. It is still wrong while the cluster's clock stands still |
| Keep the message in the bridge until the row is read | A read after the deletion decides nothing |
| Set aside what cannot be shown to be later than the deletion | Takes from a live subscription all that was sent during the cut, where today's rule errs by a tenth of it |
| Set aside only what lies within the bound's error of the deletion | Errs in a window of the same width, and there keeps an acknowledged message from a live subscription |

The first trades one early message, which its consumer was allowed to read, for an outage of the address. So it was built only for a broker that has not reached Twinlog since its start, where the error had no bound.
A sixth option was built for the rest: the message gets the time of the news that raised the doubt, which stops the error from growing with the outage. What remains is an open bug with a known fix, and has a test that is expected to fail.

## A message of QoS 2 that may have arrived

In one run the message is lost on the wire, and in the other its PUBREC is. The device then moves, and is told of no session, so MQTT has it forget the number. No broker hears a difference, however long it waits.
A second delivery is wrong in one run, and a deletion in the other. To set it aside is the refusal: it is kept and logged. Only a session that moves whole with its numbers would avoid the question, and [that was given up](one-live-session.md#what-a-move-does).

## The passwords of held wills

A held will must be published after a new hash of its password, and dropped after a new password. The new hash may be of any kind, with any salt, and may come after a restart. Only the password can be checked against it.
The will is held because Twinlog is out of reach, so the journal is the only place for it, and the key is already elsewhere.

A refusal exists: keep no password, and set the will aside if the hash has changed. That brings back the bug which the sealed password fixed. A key that is deleted once no will needs it would protect old copies of the journal, and was not built.
A will that 0.7.0 held has no password, so nothing can judge it.

## Messages that are held back

To refuse the publish would punish a rightful sender for another user's queue, and to move the message takes it from a consumer that may yet come. Keeping it is the wait, and `expiry-delay` ends that.

## A client that fails after taking its ID

MQTT demands that the owner is closed before the CONNACK, and a client that leaves while that is on its way looks like one that stays. For a failed write or a late refusal by a plugin, a takeover in two steps would work, at a second commit for each takeover.
It was not built. The owner's device connects again and loses nothing, and the newcomer had the right to close it.

## A broker that is down

This is itself the refusal, and it names the broker and the command. A broker that is up no longer has to finish its list first, since Artemis now answers for single IDs.
