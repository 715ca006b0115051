# Two policies for a restarted disk

Until 0.5.0 a node [kept a count of its flushes](old-disks.md) in `/dev/shm`, and a disk that matched the count took part at once. That was wrong in both directions.

- **It lost commits.** The count matches when [the machine goes back with it](bugs/h10-machine-rolled-back-with-its-memory.md), and when [the folder was left behind by a move](bugs/folders-left-on-the-old-machines.md). On real processes a balance of 250 read 100.
- **It did not help in a container.** A replaced pod has a new `/dev/shm`. With one of three pods down and another replaced, nothing committed until `seats lost`, and tokens then needed `credentials confirm`.

Three patches had grown on the count: a planned stop *parked* it, a forced stop parked it in a second way, and it listed the disks that had come to its path. Each closed one route and left another.

## The conflict

Take two runs. In one, two nodes of three are killed and started again while the third is away. In the other, one of the two has also gone back to before a commit that it made with the third.
The two nodes have the same bytes and hear the same messages in both. So they either wait in the first run, or lose a commit in the second. Only the operator knows whether the second can happen.

| option | verdict |
| --- | --- |
| Keep the count, and patch each route | Three routes were left that no patch can close |
| Put the count on a volume that outlives the pod | It is then in the volume's snapshots too |
| Always trust a disk that nobody exposes | A forgotten flag loses commits while a majority of the disks is intact, which the first promise rules out |
| Wait for a time, and then trust | Commits would depend on a timer, and a long cut looks like a dead seat |
| Always wait | Safe, but a cluster with one seat down then needs an operator after any further restart |
| **Wait by default, and trust on the operator's standing word** | Chosen |

## The default

A restarted process never vouches for its disk. The count can only condemn one. It still vouches within one process, for a disk that the process created, or reopened after a failed write.
Parking, its shortcut and the list of arrivals are gone. So is the rule that took a listed seat for removed if the folder knew its name.

A disk is confirmed in one of three ways.

1. Confirmed disks that overlap every majority answer it, as before.
2. Their leader speaks for them.
3. Every seat that a roster or any node's `--seats` names has answered, or is declared lost.

The second is new. Among three seats the first needs both others, so every restart behind one cut link would have kept the node out.
The node notes where the leader's log ends, in a report that was made after this boot. It takes part once that leader says, in the same term, that a majority of confirmed disks has stored the next entry.
The disk's earlier life cannot have acknowledged that entry. So a majority without it was still in the leader's term after the boot, and no later leader existed. A candidate that holds a forgotten vote stood before the boot, lacks the entry, and gets no vote from that majority.

The leader's word is one bit of its report, which 0.5.0 ignores, so it needs no feature level. Under a leader of 0.5.0 the other two ways remain.

A planned stop now also waits until the disks that stay are confirmed. A node can be up in the memory log before that, and the next stop of a rolling restart would then take away the witness that it needs.

## `--trust-disks`

A disk takes part once a majority has noted its boot, no seat in reach has exposed it, and every seat that it hears has the flag. No era begins, so no credentials are held.
One answering seat without the flag makes all of them strict, since that seat would count the others' disks as witnesses.

`--disk-restored` is for one start, and a verdict of the count ends with the machine's memory. With the flag, a restored disk would have counted after one more reboot.
So a barred disk stores a mark in its log store, and a marked disk is never taken on trust. The mark goes when the disk is confirmed or rebuilt.
We guessed that the default needed no such mark, [and were wrong](bugs/a-reboot-forgets-that-a-folder-was-restored.md).

## Cost

By default, a bare majority with a restarted member waits for the other seats. So does a restarted cluster in which a node still lists a removed seat. `seats lost --confirm-credentials` ends either wait.
Five of nine that restart need no command, and still commit within 500 simulated milliseconds of their start.

## What no system can fix

The [guarantees](../docs/guarantees.md#assumptions) assume that none of these happens. Each has a twin run in which the cluster must go on, and in which every node in reach has the same state and hears the same messages.

**A machine is rolled back with its running process.** In the twin, the machine was only paused at the moment of the snapshot, and the later commit was never asked for. A pause may last any time, and the wall clock may jump, so neither tells the runs apart.
A majority with a paused member is up and intact, and must commit. The proof does not cover a *stopped* node that goes back with its `/dev/shm`, although we had claimed so: its twin is a restart, and a restart can be made to wait.

**Every seat goes back together.** In the twin, all machines lost power at the moment of the snapshots. That cluster must come back by itself, with its tokens. So the later commits go, and revoked tokens return.
A seat that has been down since then need not go back, as it is there already.
This needs every seat that the old folders and the present settings name. "Every node in reach" is too wide, since one named seat that is absent makes the rest wait. A founder from [before the cluster grew](bugs/h10-folder-from-before-the-cluster-grew.md), with its old settings, is the case of one seat.

That twin alone does not show that epochs must repeat, since a cluster may pick any higher number after a power cut. It [usually picks one that is high enough](bugs/epochs-after-secret-snapshots.md). Three cases are left.

| the lost history | why its epoch is not passed |
| --- | --- |
| Had one or two seats | In a third run those seats grew into a cluster, which made the same resets and still runs. The old seats have the same inputs, and must stay *below* that epoch. No number is both above and below it |
| Began an era at time t | In a third run the power failed a day before t, with clocks that were a day fast, and a declared restore followed within the hour. The inputs are the same, and the epoch must stay below that restore's, which is below t |
| Made more than one reset a second on average, counting the time to boot from the snapshots | This is a choice, and has no proof. A reset could wait until the clock has caught up with its number. That would add up to a second to a recovery, for a history that needs most nodes to restart every second |

So in the first two cases one run has to be assumed away, and the guarantees take the one in which an operator forgot a flag. `SecretSnapshotsTest` has them with and without it.

**A disk cuts the synced end off a log of 0.4.0.** That release kept no synced mark of the log's end. In the twin, the record was never synced and the power failed. The folders [are equal byte for byte](bugs/h8-bad-bit-passes-for-a-torn-tail.md).

## Tests

`RestartedDisksTest` covers both policies. One simulated seed in three runs with the flag, and its operator always gives `--disk-restored`.
Tests that check that *no* reset happens beside a bare majority run with the flag too. By default such a majority has no leader, so they would have passed whatever counted as evidence.
