# The final check

An independent check of each promise against what clients sent and got back while real nodes failed. It found no wrong
answer, and one broken promise, which is fixed.

## Method

Two judges ran side by side, under the wave.

- **The runner**, `twinlog faults`, through the Java client. Its checker was read first; see [below](#checks-that-cannot-fail).
- **An HTTP recorder** and checker in Python, which share nothing with the project and are not kept here. On every node it
  appends unique numbers to a few lists in memory, disk and mixed transactions, with timeouts from 30 ms to 8 s. It also reads in all three
  ways, fights over unique indexes, holds leases, moves watches between nodes, and polls `/v1/ready` and `/v1/status`. It builds no graph:
  each list that anyone saw must hold exactly the writers at or below that answer's version. Seven faults were planted in a real record
  (a refused write seen, half a transaction, a lost row, an old read, a skipped event, a short index, an early end of a lease). It caught each.

| run | commit | nine nodes on | faults | wave | judged | result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `d5b4dd5` | one machine | Ten scenarios | 0.9 million | 18,235 | Passed |
| 2 | `d5b4dd5` | one machine | Local list | 0.6 million | 5,227 + 9,190 | **Failed**: see the finding |
| 3 | `fc00591` | one machine | Local list | 0.6 million | 5,219 + 9,365 | Passed |
| 4 | `1d1a537` | one machine | Local list | 0.4 million | 9,971 + 14,466 | Passed |
| 5 | `1d1a537` | one machine | `faults all`: 34 scenarios, 8 resets | 2.3 million | 185,329 | Passed |
| 6 | `1d1a537` | nine machines | Remote list, 3 resets | 7.8 million | 183,623 + 173,884 | Passed |
| 7 | `70ad983` | one machine | Local list | 0.4 million | 10,781 + 14,135 | Passed |
| 8 | `70ad983` | one machine | `copies`, three bad disks, `replace-seat` | 0.4 million | 34,815 | Passed |
| 9 | `70ad983` | one machine | All of `disks`, `kill-lock-manager`, `restart-all` | 0.4 million | 37,685 | Passed |

"Judged" is the runner's transactions, plus the successful ones over HTTP. On one machine, which was busy with other work, the wave ran at
5,000 a second over 100,000 devices. On nine VMs of six cores it ran at 20,000 over 500,000.

- **Local list.** The lock manager is killed, frozen, and stopped during a backup. Five nodes are frozen for 12 s. Four return on empty folders, and two
  on old ones. Five are killed. All nine are killed, and return with two old and two empty folders. The backup is restored to three nodes.
- **Remote list.** Four nodes are cut off three times, once one way. A three-way split. The lock manager is killed, frozen and stopped. Four lose
  power, then five; writes that were not synced are dropped. Four return with two old and two empty disks. Four are cut off while a fifth restarts.
  At 8 ms and 0.5% loss, the lock manager is killed and all nine lose power. All nine lose power again, on disks capped at 100 operations a second.

## The promises

| promise | how it was checked | result |
| --- | --- | --- |
| Disk writes last | Every list read from every node at the end, after real power cuts | Held |
| One serial order, in real time, over both kinds of table | Both checkers; in run 6, 1.07 million sightings of a list over HTTP | Held |
| Versions are that order, and each writer has its own | Each answer against all that were acknowledged before it was sent | Held |
| A stale read is true of its version | As any other sighting | Held |
| Memory writes stay while a majority is up; silence is no evidence; a rolling restart resets nothing | Each fault states beforehand whether the epoch must rise or must not | Held |
| After a reset memory tables are empty, never partial or stale | No list, lease or leased row in a second epoch | Held |
| With no majority nothing commits, and no node is ready | Five frozen; the three-way split; four cut off and one restarted | Held |
| All or nothing, at most once | In run 6, 324 writes in doubt were seen later, each whole and once | Held |
| `not_applied` never takes effect; `erased` leaves nothing | No such number in any list or watch | Held; at most 3 `erased` a run over HTTP |
| `unknown` comes only at the deadline | Time of each such answer | **Broken**; fixed, and the promise narrowed |
| A request runs only in the epoch that it names | One write in ten names one, some an old one | Held |
| One lock manager; old locks never commit | The lock holders of six scenarios. No registration had two names in any status | Held |
| A returning node catches up before it answers | Its stale reads (16,456 in run 6) have all that was acknowledged before its port last refused a connection. It is never ready in an older epoch | Held |
| An old, empty or damaged disk gives up its vote | `disks`; in run 6 both old disks said so in their logs | Held |
| Memory writes never pay for a flush | `hung-everywhere`. On the VMs, with no wave and disks at 50 operations a second, the median was 202 ms for disk writes and under 4 ms for memory writes (worst 46 ms), even those that read the row being flushed | Held |
| A unique index has no duplicates, and matches its table | Table and index scanned around each write, on both kinds | Held |
| A lease lasts its TTL, takes no write once ended, and takes only its own rows | Both checkers; 289 leases over HTTP in run 6 | Held |
| A watch gives each change once, in order, and resumes on any node | Both checkers; 240,933 events and 12 resets over HTTP in run 6 | Held |
| A backup is one point, with all that was acknowledged before it | Restored rows against the record: no half transaction, no memory row, a higher epoch | Held |
| Bad input gets a quick error that names the cause, and nothing is lost | Seven kinds of bad step after good writes, under faults. Bad JSON, deep nesting and oversize on one node, each refused within 52 ms. Backups cut short or with a bit flipped | Held |
| 1,000 steps, 1 MiB rows, and keys that are empty or all NULs | Written and read back | Held |
| Defaults are safe | No start beyond loopback without TLS, or on a folder that is foreign, in use, another seat's or half restored. No restore over data. Two ports only | Held |
| Progress | Commits resume after each fault, and no call of the wave failed | Held |
| Memory stays within 2 GB under churn | **Not checked here**; see [fault testing](fault-testing.md) | |

Memory writes that fight with mixed transactions over the same rows do wait, as documented: their p99 was 679 ms on the capped disks of run 6.

## The finding

A node that had been sent SIGTERM went on taking requests on open HTTP connections while it waited a second for those in flight, and
then cut them off. One sent 1.5 s after the signal, with a timeout of 3 s, got `unknown_outcome` after 336 ms. So a planned restart
left writes in doubt. The runner could not see it, since it does not use HTTP.

Since `fc00591` a stopping node refuses new requests as `not_applied`, and waits 5 s. Its test fails on the old code. A request
that needs longer is still cut off, and [the guarantees](../docs/guarantees.md) now say so.

Run 2 also failed by a mistake of the new script, which expected commits in a phase that began by freezing five nodes. It now freezes them 2 s later.

## Checks that cannot fail

None was found in `checker` or in the runner's verdict. These are weaker than they look:

- The runner requires committed transactions, but no watch event or lease. If the workload stopped making them, those checks would pass on nothing.
- A run passes with skipped scenarios, and with answers that the wave counts as unchecked (2 in run 6).
- A node counts as down until it is seen ready, which can excuse a reset. Scenarios close that gap by stating the epoch; `--connect` does not.
- One delete in doubt excuses any number of unexplained deletes of that row in a watch.

## Tests that were changed

| change | as strict? |
| --- | --- |
| `OverloadTest`: 15 scans in a pass, not 12 | Looser, but 12 was wrong. A pass has two turns of 64,000 rows, which is 14 scans of 10,000. Measured: 14, 14, 7 and 7. The defect gave 100 or more |
| `HttpClusterTest`: a node with no leader refuses a stale read | Yes. It pins status, code and outcome, and is what the manual says. No other form of it was ever committed. Stale reads that succeed are tested elsewhere |
| `LayeringTest`: `cluster` may use `offheap` | One more package is allowed, but the purpose holds. `offheap` imports nothing of the project, and is under the loop's rules. An import of the tables from it would be a cycle, which fails |
| `LeaseTest`: 550 and 199 ms became 460 and 239 (`ccc668b`) | Stricter. With the limit on graces removed, the new form fails and the old one passes |
| Scenarios dropped from `CommitRacesTest` (`b28fd52`) | Lost replies, resets that overtake a commit and old locks are all tested in `ExactlyOnceTest` and `LockingTest`. Only the names were compared |
| The simulator's dice (`58588e4`) | More faults and clients, with longer gaps between bursts. The 400 seeds are the same numbers but other runs |

A search of the history of `faults`, `checker`, `workload` and `simulation` for changed numbers and assertions found nothing else loosened.
What changed before a test's first commit cannot be seen there. [The simulator's journal](simulator.md) owns to one such change: the load thins out after 5 s of healing.

## Not checked

- `70ad983`, which changes what follows a failed fetch of the disk tables, was not run on separate machines.
- `6c7b7bc`, which sets a store aside again if it fails meanwhile, came after this check. Only the runner ran on it: `disks`, `copies`,
  `kill-lock-manager` and `power-loss` on nine local nodes at 5,000 a second, which all passed.
- The full 60,000 a second, tables larger than memory, and any figure for speed.
- TLS, credentials, read replicas, `recover`, `--disk-restored`, export and import, index builds during faults, and the command line's exit codes.
- Interactive transactions, seat changes and clock jumps had only the runner as judge. Such runs can miss rare defects: runs 1 to 3 passed over the doubled
  effect that the simulator found once in 101,000 seeds, and `1d1a537` fixed.
- Over HTTP no watch met a `gap` and no commit was overtaken by a reset. Whether each `unique_violation` was deserved was not judged.
- That a returning node does not *vote* early is invisible to clients. Only its effects and its log were seen.
