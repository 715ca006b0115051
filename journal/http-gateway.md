# HTTP as a gateway through the Java client

## The problem

Every node must take JSON transactions, and only the lock manager can run them. JSON also has no types of its own: `"AP8="` is a
string or two bytes, depending on a column that may be dropped and made again at any moment.

## What was chosen

The node runs the ordinary Java client, and HTTP is a user of it. Redirects and a forwarding path inside
the engine were considered and not built: the first gives every HTTP user the job of finding the lock manager and leaves them with
an unknown outcome at each failover, and the second would be a second copy of exactly-once and of the check of rights.

In 0.2.0 each credential had one client with a thread and a copy of the schema, and it dialled its own node like any other. Now each HTTP thread runs
its own client for each credential in use, so a request is read, passed on and answered by one thread. The client's link to its own node hands the same bytes
to a worker's `Session`. All the clients share one catalog, and idle ones make way for new credentials.
One client for all credentials would need fewer sockets, but leases belong to the name that the lock manager authenticated, and a node holds no token
with which to speak for others. HTTP stays off the workers' threads, because on a small machine the worker is the loop, and a large body would stall heartbeats.

- **Literals become arguments.** Transactions that differ only in their values are then equal programs, and the lock manager compiles each shape once.
- **The cached schema only types values.** A value typed by an old schema fails on the lock manager with `wrong_type`, and nothing is applied. So
  any error that a schema could cause is reported only after a confirmed read of the schema; otherwise the transaction is typed and sent again.
- **A connection runs one request at a time.** Calls in flight together may commit in any order, and a pipelined put and get must not.

## Reading a transaction

In 0.2.0 an admission (700 bytes of JSON) cost the gateway about 70 µs of CPU on a busy machine. Over a third was in the kernel, 18% built the program and 11% parsed.
A faster parser would have left the larger part. But callers make their JSON from one piece of code, so the texts differ only in their values. The gateway now keeps
a text that it has read as a template, compares the bytes between the values, and reads only those. Anything unusual falls back to the ordinary reader,
which alone words the errors. `TemplateTest` holds the two to the same results.

The first profile of that showed 8% in allocating and zeroing read buffers. With a heap of 512 MiB or less, Netty does not pool a buffer of 64 KiB, which
each read asked for. Reads are now 2 KiB, and 16 KiB inside a body.

The aim was twice the admissions of 0.2.0, and that has not been shown. Three nodes ran flat out with 576 calls open, in turn, on a machine at a load of 37 to 61 from other work:

| | admissions a second | server CPU-seconds for 100,000 |
| --- | --- | --- |
| 0.2.0 | 54,000; 69,000; 57,000 | 10.6; 11.6; 11.7 |
| With templates and sessions in the process | 44,000; 81,000; 47,000 | 13.1; 9.9; 12.8 |

By the threads' shares, the gateway's own cost fell from about 70 µs a request to about 45, of which about 19 is Java. The whole did not fall. In the two slower runs the compiler was still busy.
Our guess for the rest is that four clients on each node send smaller batches than one did, so the lock manager wakes more often. Fewer HTTP threads are the next thing to try.

That table measured two changes at once, and we later took it to say that templates gain nothing. So we removed them, and kept only the prepared programs (5c871152), which saved about 300 lines.
One node then ran 4,000 admissions a second for 20 s, with both builds at the same time on the same busy cores:

| | CPU-seconds for 100,000 |
| --- | --- |
| With templates | 19.2; 19.1; 17.4 |
| Without | 23.1; 25.0; 20.6 |

The guess was wrong, and the templates stay.

One node of 0.8.0 was profiled at 25,000 admissions a second, on crowded cores. The HTTP threads had 57% of its time, and half of theirs was in the kernel: 13% writing answers, 10% waiting for sockets, 3% waking workers and 2% reading.
Their largest parts in Java were writing the JSON (4%), the template (4%), decoding HTTP (4%) and the outline of the answer (2%). So trimming Java cannot halve the cost, and nothing was changed. Sharing fewer threads while the load is light would save wake-ups, and is untried.

## Memory

HTTP has two pools of its own in the node's budget. Sharing the sessions' pools was the first idea, and it can deadlock: a large body holds the one permit for
oversize input, and the frame made from it then waits for the same permit. A body is read only once all that it will become has room. An answer is kept in its binary form, and
its JSON is made a piece at a time, so a scan that gives 480 MiB of text holds about 1 MiB.

A write's result cannot be refused, since the write has committed. Pausing the link until there is room would delay that credential's pings and other answers, so
the result may overdraw the pool by half, and past that the caller gets an unknown outcome.

## A caller that has gone

TCP shows a caller that has closed, and one that has only finished sending, in the same way. Taking both for gone would break scripts that half-close, and 0.2.0 ran both.
Only a write tells them apart, so the node sends the first two letters of its answer a tenth of a second apart. A host whose caller has gone resets after the first. Over a longer round trip such a request still runs.

## What failed

Two limits that looked sound ran a 512 MB heap out when they were tried.

| Load | Why | Fix |
| --- | --- | --- |
| 60 bodies of 7 MiB at once | Each waited for its share of heap, but had been copied onto the heap first | Bodies stay in Netty's buffers until they have their share |
| 100 watchers that do not read, and three transactions of 7 MiB | Each watch had a bound, but always took two batches of any size | A batch counts against one bound for the whole client until it is on the socket, and one that does not fit is fetched again later |

The second fix traded memory for delay: a healthy watcher had not got the three transactions after three minutes, because the stalled ones took the room in turn.
It was also a bound for each credential, so sixteen credentials still stopped two nodes. The bound is now the node's, and a stalled holder is closed within a second
while room is short. Beside 64 stalled watchers, the test in which a healthy one gets nine transactions of 10 MB takes about 25 s. The first run of that test ended the healthy
watcher with an error, because waiting for room was taken for being cut off from the cluster.

A write sent a second after the lock manager and a majority froze came back `unknown`. The client went on sending on a silent connection for the
three seconds until it gave it up. It now keeps calls back from when a ping is overdue.

A wrong guess: that a stale read should work on a node that has lost its leader, which took a second way of reading the schema.
The engine refuses such reads, since the node's epoch may have ended, and that code was removed.

## Starting a command

On the same busy machine `twinlog get` took 1.18 s. The class-loading log put 345 ms of that in the first use of the JSON reader, which loaded
Jackson's `ObjectMapper` and Netty's buffers (for a UTF-8 check). Without those two it took 0.90 s.

An archive of classes (`-XX:+AutoCreateSharedArchive`) took the 1.16 s version to 0.74 s, but the run that makes it took 2.7 s, and
each subcommand needs its own after each build. It was left out.
JDK 25's ahead-of-time cache took `get` from 395 to 260 ms, but costs over 2 s to make for each JVM and build, and was left out too. The order of the
class path and dropping `--add-opens` made no difference. Commands that stream rows now get the optimising compiler, which halved `import` (3.4 to 1.7 s for a million rows).
