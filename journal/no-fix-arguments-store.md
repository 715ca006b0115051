# Six arguments that no fix exists, read again

A reviewer who had written none of them tried to refute each. A refusal or a wait counted as a fix. All of this is reasoning, apart from the one fix that was built.

| the fault | verdict | now |
| --- | --- | --- |
| [A wrong disk row is served until the next comparison](bugs/a-wrong-row-is-served-until-it-is-found.md) | Fell | Open |
| [A wrong old schema is served until its comparison ends](bugs/a-sealed-wrong-schema-spreads.md) | Fell | No call runs under it. Sessions are still sent it |
| [All machines boot from snapshots with no flag](bugs/epochs-after-secret-snapshots.md) | Fell, at a price | Open |
| [Restored former seats serve alone](bugs/h10-folder-from-before-the-cluster-grew.md) | Fell, at the same price | Open |
| [A machine is rolled back with its process](bugs/h10-two-histories-meet.md) | Stands for the loss, fell for the silence | Open |
| [A `seats lost` that timed out takes effect later](bugs/a-failed-order-leaves-an-era.md) | Stands | A limit |

Each that is open has a test that is expected to fail, which its own file names.

## A wrong row

The argument was that a bit can flip before a row's checksum is made, so only another node can tell. That assumes that each node makes the checksum.
Let the lock manager make it once, send it in the log, and have every node store it with the row and check it at each read from the store. A flip before it is made is in the log, so all nodes have it and none differs. A flip after it is found before the row is served, with no other node, and the read is refused as for a bad block.

It was not built. It changes the stored form of every disk row, and so checkpoints, backups, the standby's copy and the comparisons, and old rows need a rewrite that cannot vouch for what it reads. RocksDB's own checksum of each key in a memtable narrows the window with no new format, and is now on. Its Java binding has no way to protect a batch before that.

## A wrong schema

The argument was that of the wrong row. But the nodes know at once: a seat compares the schema in use with its own, and the lock manager has asked the seats within a round trip. So they can refuse, and now do.
A lock manager that agreed with the schema as a follower has its second disk already, so an ordinary failover does not wait. Withholding whenever any seat differs was rejected, since one wrong follower would stop the cluster for a whole comparison.

The definitions and the replicas are now held back too. Nothing can change a lock manager of 0.7.0.

## Secret snapshots, and former seats

Both arguments give a twin run, a power cut of every seat, and say that the cluster must then come back by itself. The twin is right, but the "must" is a choice. A cluster whose seats have all rebooted could wait, say why, and go on at one command that says whether the disks are current. Nothing old would be served unless an operator had said so wrongly.

It was not built, because of who pays. Every power cut of a whole site, and every reboot of a cluster of one seat, would stop logins until a person came, where 0.8 promises that it recovers alone. The wait brings back no commit either. It only makes sure that the question is asked. That trade is the owner's to make, and the tests show the fault until then.

A side that was restored with `--disk-restored` has been told to go on, so no wait applies to it. It cannot know of the other side until it hears it, and that part stands. The 1.6 s for which undecided sides go on serving after they have met did not, and both now stop while they wait for a verdict.

## A rolled-back process

Its twin is a pause. The only wait that helps is for every seat whenever one is away, since the absent seat may hold the only copy of a commit. Then no cluster would outlive the loss of one node, so the loss stands.

That the fork goes unseen does not. Raft compares terms and indexes, and a leader that goes back uses both again. If each append carried a running hash of the log, the holder of the lost commit would see the difference at its first contact, and keep its files. That is a change of the log's format, and was not built. Today a later comparison of the tables finds any rows that still differ.

## An order that timed out

A first round that only prepares moves the doubt to the second round. A deadline on the receivers' steady clocks, counted from their answers in the first round, bounds when the era can begin, but not when its entries spread from a node that took it in time and was then cut off.
Refusing the order is no fix, since it is the one command that ends the wait. The answer is `unknown_outcome`, which is true, and the effect is the one that was asked for. The argument stands.
