# One sequence for a CONNECT, and brokers in the simulator

## The problem

The connectors had 67 of the last 100 bugs. Most were a wrong order of steps, or an event in the middle of one: a client that left, a user that was revoked, an ID that was lost. Three places each ordered the steps: `Turnstile` on Artemis, `admissions.js` with the agent's `AdapterDevices`, and `Broker.admit`. Only tests on real processes reached them, one scripted race at a time.

## The sequence

`ConnectSequence` is a record of two enums, with `step(event)` giving the next state and its effects. It owns the order, and what a failure, a departure or a loss leads to at each step. `Handshake` feeds it and carries the effects out. A broker supplies a `Connector`, with one method for each step.
`ConnectSequenceTest` follows every order of events.

| option | why not |
| --- | --- |
| One chain of futures with hooks | A chain cannot be interrupted. In the old `Turnstile`, by reading, a loss could begin the delivery of a departed client's packets while the earlier chain still ran on |
| The agent tells the adapter its next step in each answer | The field would be a constant. The released protocol already is this sequence as a coroutine: the answer to `check` asks for the vetting, `take` reports it, its answer asks for the session's settling, and `record` reports that |

So the protocol did not change. Two things stay in the Aedes adapter, because they must work while the agent is away: the turns of one ID's connections in its process, and the delivery of what a departed client has left.

One behaviour changed. A connection that is displaced or kicked during `admit` or `take` is now refused as unavailable, as it always was on Artemis. It used to be admitted and closed at once.

## The simulator

`Broker` takes its time, randomness and timers from its client's `Driver`. The fake broker in `FleetSeedsTest` is a fourth `Connector`.

Its first few hundred seeds found five bugs, none of which the exhaustive test of `SessionRule` could reach, since it has no audit and no client that is refused halfway:

- [An audit outdated the live session](bugs/an-audit-outdates-the-live-session.md).
- [A leftover stamp gave its user the ID](bugs/a-leftover-stamp-gives-its-user-the-id.md), in two ways.
- [A late list after a restore revived an outdated session](bugs/a-late-list-revives-an-outdated-session.md).
- [A restore revives an open QoS 2 number](bugs/a-restore-revives-an-open-number.md).

Wrong guesses in the model:

- The first restore founded a cluster at epoch 1. Stamps of two earlier clusters are compared by version, so sessions seemed lost. A real restore raises the epoch, and now the fake one does too.
- A device repeated its message after a connection that kept no session, and the oracle called that a duplicate. MQTT has it forget the message.
