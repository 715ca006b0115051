# Slips of an operator, and what the machine withholds

Each of these was reproduced on 0.2.0 under default settings. None needed a fault in the cluster, and each ended in a leak, a loss or a wrong reading.
The options were weighed, not measured, unless a figure is given.

## A failed index quoted a row to everyone

The reason for a failed build is kept in the schema, and every connection is sent the schema.

| option | why not, or why |
| --- | --- |
| Store no value | Folders of 0.2.0 hold such values already, and the operator needs the value to mend the table |
| A schema for each credential | It could never be encoded once and shared |
| **Send no stored reason to anyone; a scan by the index tells it** | A scan needs the right to read. `createIndex` makes that scan itself, so its error is as useful as before |

## A node that asks for less than the others

Without TLS, anything that spoke the nodes' protocol was a node. A flag in the hello would stop the forgetful operator, but not a replica
started with a root hash of its own. So the hello carries a hash of each root hash, and without TLS the two sides must share one. With TLS the certificate
is the proof, so the old way to change the root token, a rolling restart, still works there. The proof can be replayed, like any token without TLS.

A refused seat does not exit. If it did, one guarded node among open ones could stop the majority. The price is that credentials can no longer be turned
on by a rolling restart. That was possible only on loopback or under `--insecure`.

## Certificates that expire under open connections

Open connections outlive their certificates, so the cluster looked well until the second restart. Reloading the files is the plain half.
The other half is to know whether a restarted node could rejoin.

| option | why not, or why |
| --- | --- |
| Each node reports its date in its beacon | It misses a wrong authority, key or hash, and puts TLS into the deterministic node |
| Read the date from open connections | It is stale after a renewal, and closing them to refresh it can cost a failover |
| **A new connection to each seat every five seconds** | It is what a restarted node would do. The answer also says whether that seat's own files are good |

Reloading opened a hole that restarts had closed: the holder of a leaked key stayed connected after its authority was dropped. A change of authority now closes those connections.

## Tokens overlap

An old token has a row of its own, `NAME/HASH`, which 0.2.0 passes over as nonsense. A second hash in the credential's own row would have locked out both tokens on old nodes.
It works until `retire`, with no time limit: a limit would only move the broker's outage to an hour when nobody is watching.

## Open files

The limit is divided at the start, and connections are counted on the thread that accepts them. Refusing the extra HTTP connections was not enough, since idle ones would then
shut out the health check, and a supervisor would restart the node. So a newcomer displaces an idle connection.
With a limit of 1,024 and 1,100 idle connections, 0.2.0 made 19 of 200 commits of 400 kB; now all 200 are made, with 231 files open.
The first division gave clients 40%, which at a limit of 20,000 was 5,846, under the default of `max-clients`. They now get 60%.

## The settings file

A wrong `data` is the worst slip, because an empty folder is a lawful start. So the reader takes what has one meaning (comments, quotes, byte order marks, no-break spaces) and refuses what
has two (`~`, `$`, `#` with no space, curly quotes, a relative path). Stripping comments would itself have moved a node of 0.2.0 whose folder is named `tw  # the SSD`, so that case is refused too.

## A stop that waits, and what it found

The first version of the wait still lost the memory tables, in one round of three, on three real nodes. The cause was in the status, not in the wait: when a restarted node accepted a
connection, the last report of its dead process counted again for up to 1.6 s. So `mayLoseOne` was true while the seat was still starting, in three simulated seeds of five. The status now takes
only reports that came after the connection last broke. Three rounds of restarts with no wait then kept the epoch.

A follower showed the leader 17 entries behind in the simulator, because it compared its own position now with a report up to 700 ms old. It now notes how far each peer was ahead when the report arrived.

## Every caveat of the operator's manual

| caveat or option | what became of it |
| --- | --- |
| Without a wait between restarts, a majority may be down | Fixed. A node whose stop would take the majority waits for a seat to rejoin. A stop cannot be refused for ever, so the wait is bounded |
| Wait for `mayLoseOne` | It was true with expired certificates, and just after a restart. Fixed |
| Renew a certificate by deleting it and restarting | Fixed, as above |
| `rotate` ends the old token; the root token changes by restarts | Fixed. Both overlap |
| `credentials add … > broker.token` | It made a file that everyone could read. The manual uses `--to` |
| An empty `--tls-ca` is an error, lest the token go in the clear | A missing one did send it. A client without TLS now says hello without its token first, at the cost of one more connection |
| `UMask=0077` and `StateDirectoryMode` in the unit | They hid that a node started any other way was readable by all. The folders are closed by the node itself, which also covers one that is embedded |
| `LimitNOFILE` in the unit; 10,000 connections | They hid the stopped commits. Fixed |
| `PrivateTmp` in the unit | A temporary folder that cannot be used is now named. Falling back to the data folder was not built |
| Any credential reads the definitions | They held a row. Fixed. Counts of rows stay visible, because a scraper needs them |
| Nodes and replicas trust each other fully | Kept, for nodes that have shown that they belong |
| The latency histogram leaves out the network and locks | It also left out the disk. Fixed |
| The alert for a reset | It looked back only ten minutes, so it missed a reset after a longer outage. It now looks back 15 days |
| On loopback every user can do anything; `--insecure` | Kept. The first is the fixed interface, and the second is asked for by name |
| Folders and backups are not encrypted | Kept. They are their owner's alone, and encryption belongs to the disk |
| TLS cannot be turned on by a rolling restart | Kept. A node that took both kinds of connection would be as open as before, and nothing is lost unless the operator stops them all |
| No revocation lists | Kept. Changing the authority now needs no restart |
| A cut-off node keeps the credentials that it last read | Kept. It has no row newer than the revocation that it missed |
| A restored cluster's epoch is the wall clock | Kept. It is also above the backup's epoch, and no node can know the epochs that came after the backup |
| A restore brings back revoked credentials | Nothing can know better. The manual now says so |
| `recover` may keep or lose a commit | Kept. One disk cannot know which were acknowledged, and the flag says so |
| An export is no snapshot; a column left out of `put` is null; a line of totals is a row | Kept. Each is what the command means, and `backup` gives a snapshot |
| `--disk-restored`, and old copies that go unnoticed | See [old-disks.md](old-disks.md) |
| `lost-after-refusing-ms`, `lost-after-silence-ms`, `seats lost` | See [resets.md](resets.md) |
| Give every node the same `memory`; rights ration nothing; the seat port's limits under load | Not settled here. They belong to the work on overload and memory budgets |

## Smaller faults of 0.3.0

| fault | cause | what was done |
| --- | --- | --- |
| A name with both kinds of address failed where only IPv6 is routed | Callers took the first kind, and the node listened only on that | After a failed attempt a caller takes the other kind, and the node listens on both. Asking the kernel for a route would have missed a route that drops packets |
| A read replica that could not reach others was never fed | Each seat sent it on to a replica | After three referrals without an answer it insists, in a last field of its pull that 0.3.0 ignores. A timer at the source was rejected: after an outage every replica has waited long, and the tree would be flat |
| A flood of idle HTTP connections displaced a used one | Connections that their thread had not yet set up could not be chosen | They can, and those that are already leaving no longer count |
| Errors did not name full disks | A disk commit waited for its deadline | The lock manager refuses it while the working disks are no majority. A commit that was already in the log still ends as `unknown_outcome`, with no word of the disk |
| Counts in `/dev/shm` piled up | Nothing knew whose they were | Each has a link to its folder. A starting node removes those whose folder is gone and that are a week old, since a folder may only be unmounted or lie in another container |
