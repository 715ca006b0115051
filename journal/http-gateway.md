# HTTP as a gateway through the Java client

## The problem

Every node must take JSON transactions, and only the lock manager can run them. JSON also has no types of its own: `"AP8="` is a
string or two bytes, depending on a column that may be dropped and made again at any moment.

## What was chosen

The node runs the ordinary Java client, one for each credential, and HTTP is a user of it. Redirects and a forwarding path inside
the engine were considered and not built: the first gives every HTTP user the job of finding the lock manager and leaves them with
an unknown outcome at each failover, and the second would be a second copy of exactly-once and of the check of rights.
The price is that the callers of one node and credential share one session, so a greedy one can slow the others.

- **Literals become arguments.** Transactions that differ only in their values are then equal programs, and the lock manager compiles each shape once.
- **The cached schema only types values.** A value typed by an old schema fails on the lock manager with `wrong_type`, and nothing is applied. So
  any error that a schema could cause is reported only after a confirmed read of the schema; otherwise the transaction is typed and sent again.
- **A connection runs one request at a time.** Calls in flight together may commit in any order, and a pipelined put and get must not.

An admission (700 bytes of JSON) cost the gateway about 70 µs of CPU: 3.3 cores at 46,500 a second from wrk through one of three nodes, on a
32-core machine at a load of about 60 from other work. Of the Java samples, building the program was 21%, parsing 11% and writing the answer 10%;
no single method stood out, so nothing was tuned.

The benchmark's 51,000 admissions a second were the driver's limit: [its heap](load-driver.md#the-drivers-heap-was-the-limit), and perhaps its four threads for nine nodes.
The same gateway holds 132,000 on 24 cores (45c525e). Over a third of its threads' time is in the kernel, 18% building the program and 11% parsing.

## What failed

Two limits that looked sound ran a 512 MB heap out when they were tried.

| Load | Why | Fix |
| --- | --- | --- |
| 60 bodies of 7 MiB at once | Each waited for its share of heap, but had been copied onto the heap first | Bodies stay in Netty's buffers until they have their share |
| 100 watchers that do not read, and three transactions of 7 MiB | Each watch had a bound, but always took two batches of any size | A batch counts against one bound for the whole client until it is on the socket, and one that does not fit is fetched again later |

The second fix trades memory for delay: in that same load a healthy watcher had not got the three transactions after three minutes,
because the stalled ones took the room in turn. Batches under 64 KiB always pass.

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
