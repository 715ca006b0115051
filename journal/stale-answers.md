# Nothing stale passes for current

Three readers showed old data with no sign of it: an HTTP watch through a node that was cut off, a mirror that was cut off or whose table was
replaced, and a listing that went on in a new table of the same name. Each took the absence of bad news as proof that all was well.

## Watches

A node used to serve watches for as long as it knew a leader. That proves little, since the node may lag or the leader may be cut off with it.
It now passes the read barrier four times a second while it has watches, and ends them after 2 s without success.

That was not the reported fault, though. The node did end the watch; the HTTP gateway's client then searched for another node for ever, and the
gateway went on printing `progress`. It now prints that only while a node feeds the watch, and ends the stream after 5 s without one.

The cost is that a stream no longer lasts through a slow reset. A node cannot tell peers that are dead from peers that go on without it, and a firewall can forge
refused connections. A reader who resumes gets the `reset`. The command line has no other node to suggest, so it keeps waiting, in silence.

## Mirrors

Heartbeats from the node would miss delay in socket buffers and in the mirror's own queue, and nodes of 0.2.0 do not send them. The mirror instead makes an empty read twice a second.
Once its copy has reached that read's version, it is current as of when the read began. Look-ups throw only past the client's timeout: throwing
at 2 s would stop a broker's routing at every slow failover, and never throwing would leave safety to callers who remember `isFollowing()`.

## The cause of a delete

We expected to need a new mark in the memory log, behind the feature level. The mark was there already: the sweep of a lease commits with client id zero,
and nothing else without a client deletes a user's row. So causes are right even under a lock manager of 0.2.0. Only the client protocol needed a new version.

## Generated clients

Tried with openapi-generator 7.16. Typing a value as `anyOf` its four types was worse than a list of types: the Java client turned `"17"` into 17.0 and a long into `true`.
Untyped objects work. Treating every null field as absent would have been simpler, but an unset `expect` or `epoch` would then drop a guard silently, so only
`lease`, `then`, `else`, `reason` and a condition's other tests may be null. The Gson library still rounds integers past 2^53 and fails on a null result.

## The manual's caveats

Each warning in the pages on clients, transactions, recipes, HTTP and the protocol, and in the guarantees on order, outcomes, leases and watches, was read again.

| caveat | what became of it |
| --- | --- |
| `db.put` throws although it committed, if its table was made and dropped unseen | Fixed. A row looks its table up only when a column is read |
| The same over HTTP closes the connection | Kept. The outcome is then unknown, which is true, and nothing keeps a dropped table's definition |
| Any one-shot write can be `erased` around the drop of a memory table | Fixed in the client, which knows that a table with the same id has kept its kind. It remains if the client had never heard of the table |
| A call with memory writes and a plain disk update can be `erased` | Kept, with the reason. It may have committed in memory alone |
| A new lock manager gives each lease a whole TTL, and starts index builds over | [Fixed](slow-work-and-failovers.md) |
| A lease's deletes look like ordinary ones | Fixed |
| Each page of a listing is its own transaction | It hid the replaced table, and for paging by hand a reset. Both are now errors, in Java and over HTTP |
| A continued HTTP scan inside a transaction that writes | Its table is checked before it is sent, but not afterwards, when it has committed. A replacement in between is missed |
| A listing by index misses or repeats rows whose indexed columns change | Kept. Only a snapshot that holds up memory or writers could prevent it |
| A mirror may be a moment old | The moment had no bound. It now has one |
| A mirror can show part of a transaction | Kept. Two look-ups are two reads in any case |
| A stale read needs a leader (two pages), or does not (a third) | It does not. It may therefore be of an epoch that has ended, which its version shows |
| Stalled HTTP watchers can delay others | Kept, but a delayed stream no longer reports progress |
| A watch may miss changes at a gap or a reset | Kept. It says so each time, and the history is bounded |
| A disk commit that a reset overtook has a version at the end of its epoch | It could outrank a later write to its row. That is [fixed](mixed-commits.md#the-version-of-a-commit-that-a-reset-overtakes) |
| `unknown` at a deadline, or after two minutes of silence | Kept. No answer can be had from a cluster out of reach, and records cannot be kept for ever |
| An HTTP request with no response may apply twice if it is repeated | Kept. It needs a key from the caller |
| A lease's rows go in batches, and can be read until then | Kept. Nothing commits under the lease, and a row that lingers errs on the safe side |
| A reset or an operator can end a lease before its holder hears; a broker that is cut off hears of no takeovers | Kept. No message can be sure to arrive |
| A function may run again, and may see rows from different moments once it has lost its locks | Kept. That attempt can neither commit nor throw |
| Calls in flight together commit in any order | Kept. They are concurrent |
| With a thousand clients in one process, calls can end late | Kept. Their outcomes are true |
| JavaScript rounds integers past 2^53 | Kept. The text that a node sends is exact |
| The recipes | They lost takeovers after a reset and leaked a row at each release. They are fixed, and the build runs them |
