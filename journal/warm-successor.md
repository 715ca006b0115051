# A warm successor

> **Overturned in part.** The warm-up now [yields to the node's own work](background-work.md), and is [half as long](recovery-timelines.md).

## The problem

At 350,000 tx/s, commits resumed 0.1 s after the lock manager was killed, but the slowest call took 1.2 to 1.5 s. The new lock manager committed 65,000
in its first second and 191,000 in its second. There were two suspects: code that is not compiled, and an empty cache of disk rows.

The same run with 100 users instead of 100,000 takes the cache out of it. The slowest call fell only from 1,457 to 1,239 ms, so the code is most of it.
Code that is still being profiled is slower than one would guess, because twelve workers write to the same counters.

All figures are of `bench measure failover --rate 350000`, with nine nodes and the driver on one machine of 32 cores.

## Warming the code

| option | why not, or why |
| --- | --- |
| Send the successor a sample of real calls, to run and undo on its own tables | It warms the programs, but not sessions, answers, the tail or the leader's half of Raft. It would also have to stop the appliers, which write with no latches. Not built. |
| The JDK's saved method profiles | They need a training run for each build and JDK, and a JVM flag, so neither the tarball nor an embedded node has them. Not tried again; [failover.md](failover.md) has the first try. |
| A longer rehearsal on the stage, with one thread and a toy clock | The compiler would see no race and the wrong classes, and throw its work away at the first real call. Not built. |
| **A drill: two toy nodes with real threads, under made-up traffic** | Chosen. It uses only the public path, so it needs no hook in the workers, and it lasted through their rewrite unchanged. |

A node drills once in its life, for 6 to 9 s of two or three cores. It does so when it is an *heir* of a cluster that is in earnest use, so tests and idle clusters pay nothing.
The heirs are the next seat in the order of elections, and the next outside the lock manager's rack. Nobody has to name them, since each node can work that order out.

| what the heir had | slowest call, ms | conditions |
| --- | --- | --- |
| Nothing | 1,457 | 0.3.0 |
| The drill, with hand-made requests | 316 | 500,000 devices, 100 users |
| The same, with no uncommon traps | 119 | The same |
| The drill and the cache | About 245, 440, 295 | A million devices. Three alternating runs on a quiet machine, read from each second's p99.9 |
| The same, with no uncommon traps | About 215, 300, 180 | The other half of those runs |
| The drill with real clients, and the cache | 655, 510 | Single runs. The drill takes longer this way, and may not have ended |
| The same, with 9 compiler threads; with 7 | 242; 191 | Single runs with 500,000 devices |

### What the drill cannot do

The optimising compiler leaves out each branch that it has not seen taken. When real traffic takes one, the whole method is thrown away and runs in the interpreter until it
is compiled again. `-Xlog:deoptimization` showed about 70 such places in the first tenth of a second. The guess was that real clients would remove them. They removed those in the
protocol, and as many remained in the tables: a segment that splits, a latch that is changing, a tree with long prefixes. No made-up traffic will take every branch.

`-XX:PerMethodTrapLimit=0` ends that for good, and gave the shortest failovers. But flat out the wave made 729,000 tx/s (711 to 749) with it, against 801,000 (746 to 814).
A failover is rare and the rate is paid always, so the flag went. It is commit 1dac072, and an operator who would rather have the shorter failover can set it in `TWINLOG_JAVA_OPTS`.

What is left is the wait for the compiler, so a node now has up to five optimising threads instead of two. The JVM starts them only while its queue is long.

## Warming the cache

The heir asks the lock manager for the keys in its cache, a page at a time, and reads the rows that it lacks from its own disk. After a round it rests four times as long as the round took.
If under 1% of the rows were lacking, it rests 32 times as long, up to 30 s. Listing the keys was 7% of a lock manager's garbage with only 6,000 cached rows, and grows with their number. An heir may now see a change in the busy rows up to 30 s later.
Once a row is cached, the heir keeps it current from the log, as the lock manager does.

Forwarding each miss would be more prompt, but a new heir would still need the whole list, and that would be two mechanisms. Sending the rows would spare the heir's disk, but could put a gigabyte on the lock manager's link.

## On small machines

[The seconds after a failover](after-a-failover.md) has the causes that were found later, and the present figures.

On nine machines of four cores at 60,000 tx/s, each failover was still followed by 6 to 10 s at 5,000 to 35,000 tx/s, and by 12 to 15 s when only a bare majority was left. The cause is not known, and 0.3.0 was not run there.
In the second case the new heir was drilling, on a voter that every commit needed. The slump began before the drill, so that is at most part of it, but a drill now waits until there is a node to spare.
The five optimising threads are the next suspect on such machines.

With five nodes on eight cores a drill took 27 s, and the node's first status, which loads a fifth of a second of classes, passed the fault runner's limit of 1 s. A node now loads those classes as it starts.

## Not done

- **A planned hand-over** under this load took 255 ms for its slowest call, against a target of 50. The new lock manager is registered 17 ms after its election, and commits stop for 68 ms.
  The rest is clients connecting, preparing and sending again, and the recompiling above. Clients could keep a prepared connection to the heir.
- **After a reset** the lock manager may be a node that has just started, with no drill and no cache. A stored list of hot keys would be read at the same speed as the misses, only a few seconds sooner, so it was not built.
- A seat that was sick stands last in elections, and the order of heirs does not know that.

## The rules as built in 0.4.0

### Heirs

A follower never runs a lock manager's code or reads its disk rows, so a node that took over unprepared would be slow for seconds. Two followers are therefore **heirs** (`Succession`):
the next in the order of elections, and the next outside the lock manager's rack. A hand-over prefers the same order.

| preparation | who, and when | cost |
| --- | --- | --- |
| A failover on a toy cluster loads the code (`Rehearsal`) | Every node, as it starts | About a second of one core |
| Made-up traffic on a toy cluster has the JVM compile it (`Drill`) | An heir, once the memory tables hold 32 MiB or have had 100,000 transactions, and the cluster has a node to spare | Two or three cores, once: for under ten seconds on a large machine, and up to half a minute on a crowded one |
| The lock manager's cached disk rows are read into the node's own cache (`CacheCopier`) | An heir, for at most a fifth of the time, from feature level 3 | The reads of those rows |

After a reset the lock manager may be a node that has just started. It has then had neither the drill nor the cached rows, and is slow at first.
