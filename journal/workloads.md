# The workloads, exactly

[Benchmarks](../docs/benchmarks.md) says how to run them, and [the load driver](load-driver.md) why they are built as they are. These are their definitions in 0.4.0.

## The wave

Nine brokers, each with its own client and lease, keep two million devices connected. `--help` lists an option for every
size, rate and share below.

| Table | Storage | Key | Rest of the row |
| --- | --- | --- | --- |
| `users`, `permissions` | disk | user name, 16 B; 100,000 of each | a revision, 200 B of filler; users have `enabled` |
| `queues` | disk | name; 100,000, declared in turn | 400 B of filler |
| `clients` | memory | client ID, 12 to 48 B | connection, broker |
| `connections` | memory | connection ID, 16 B, never reused | client ID, user, filler: about 150 B in all |
| `subscriptions` | memory | connection ID, one of 8 topic filters | a flag |
| `queue_owners` | memory | queue | connection |

| Transaction | Share | Does |
| --- | --- | --- |
| Admit | 55% | Reads the user and permission, and denies if either is absent or the user disabled. Claims the client ID, returns its last owner, deletes that owner's connection and subscriptions, and records the new connection |
| Release | 30% | If the connection still owns the client ID, deletes its claim, connection and subscriptions. A tenth come from a connection that was displaced, and change nothing |
| Subscribe | 15% | If the connection still owns the client ID, adds a subscription |
| Change | 150 a second | Changes a user or a permission, busy ones most often. About once a second it disables a user, and enables that user again at once |
| Declare | 150 a second | Writes a queue on disk and its owner in memory |

Users are Zipf 0.99, and one admission in a thousand names a user who does not exist. Client IDs are Zipf 0.99 for a
tenth of the traffic and uniform for the rest. Admissions draw from 3.9 million IDs, and releases from the live ones; at
two million live, the admissions of absent IDs balance the releases. Filler does not compress.

When a reset or the end of a lease displaces devices, they reconnect as fast as the cluster takes them, on top of the
wave. Those admissions are checked but not timed.

## The claim

One transaction reads a user (100,000 rows of 200 B), writes a client ID (24 B, two million, drawn as in the wave) to a
new 150 B record and returns the old one, and writes a connection ID to the client ID. A claim deletes nothing, so each
device keeps one connection ID, and that table stays at two million rows too.

## Shapes

`--draws N` draws shapes from `--seed` and the seeds after it. A drawn shape mixes any of the traits below, with its own sizes
and shares, and with gets and look-ups by index. It is compared with the plain shape, and `--seed S` brings back the one named `seed-S`.
Each named shape changes one thing in its base, which runs too. `--shape all` runs every one.

| Shape | Base | Changes |
| --- | --- | --- |
| `ordered` | `plain` | The table is ordered |
| `index`, `unique-index` | `plain` | An index on a number with 1,000 values; a unique one on 16 B |
| `long-keys` | `plain` | Keys of 120 B, not 24 |
| `similar-keys` | `long-keys` | Their first 108 B are alike |
| `ordered-similar-keys` | `similar-keys` | The table is ordered |
| `varied-rows` | `plain` | Filler of up to 1,500 B, most of it short |
| `linked` | `plain` | Each call also replaces or deletes a row in a second table, whose key is in the row that it found |
| `children` | `plain` | Rows under each key are added, scanned by prefix and deleted by prefix |
| `ordered-children` | `children` | Their table is ordered |
| `present-read`, `absent-read` | `plain` | Each call also reads a disk row; a disk key that is absent |
| `dependent-read`, `disk-scan` | `plain` | It reads a disk row and then one that this names; three by prefix, with the default limit |
| `cold-read` | `present-read` | 500,000 disk rows of 2 KB, read uniformly |
| `skewed`, `one-key` | `plain` | Nine calls in ten are Zipf; all have one key |
| `counter`, `all-count` | `plain` | Every second call, or every call, also adds to one row |
| `counter-mixed`, `all-count-mixed` | `counter`, `all-count` | So do 100 mixed transactions a second |
| `leased` | `plain` | Rows belong to their client's lease |
| `lease-ends` | `leased` | An empty lease ends each second |
| `thousand-clients` | `plain` | 1,000 clients, not nine |

Each shape runs flat out for 20 s, unless `--rate`, `--find-max` or `--seconds` says otherwise, and its tables are then dropped. `--devices` is the number of
keys; a shape with large rows takes fewer, so that it fits in a default node. A shape rides out a failover, but not a reset.

The result has each shape's rate, its ratio to its base, and the memory tables' bytes for each live key. With `--rounds` these are the median
run's, and the worst run's rate is shown too. `measure shapes` adds the nodes' CPU seconds for 100,000 calls, and its figure is the lowest ratio.

## What is measured

Arrivals are open loop and evenly spaced. Latency runs from the time a call was due to its final answer, so it includes
retries, the driver's own delay (it wakes every 0.25 ms), and any wait for one of the 65,536 places in flight. A call
with no success after 30 s has failed, and counts as 30 s.

`--peak` keeps as many calls open as the store answers in 8 ms, and at least 4,096.

`--find-max` reports the highest rate that held for a whole run of `--seconds`, 20 by default, with p99 within 10 ms and nothing failed. It starts
just below the flat-out rate, and ends within 4% of the lowest rate that failed. A run that can no longer hold is cut short. A rate that has
failed is never tried again, nor is any above it, so one stall of the machine lowers the result. Every run is printed.

Every `twinlog bench` command takes 4 GB of heap at its start, so that it does not stop to grow during a run. For a small run on a small machine,
set `TWINLOG_JAVA_OPTS='-Xms1g -XX:SoftMaxHeapSize=1g'`.

| Field of `--json` | Meaning |
| --- | --- |
| `committedPerSecond` | Admissions, releases and subscribes answered, over the time until the last answer |
| `p50Ms`, `p99Ms`, `p999Ms`, `maxMs` | Their latency |
| `maxGapMs` | The longest time in which none was answered |
| `diskPerSecond`, `diskP99Ms`, `diskMaxGapMs` | The same for changes and declarations |
| `runs` | With `--find-max`: each run's rate, whether it held, its p99, and the p99 of its worst second |
| `refusals` | Attempts that failed, whether or not a later one succeeded |
| `failed`, `wrongAnswers` | Over the whole command, loading and warm-up included |
| `resets`, `leasesLost`, `denied` | New epochs met; leases that ended while their broker and epoch lived; admissions denied |

## What is checked

- For each client ID, the answers are put in version order. Each admission must name exactly the owner before it, with
  its broker and the number of its subscriptions. A release or subscribe must take effect exactly when its connection
  is the owner.
- An admission must be denied exactly when its version lies between its user's being disabled and enabled again.
- A call's version must follow that of every answer that its thread had before sending it.
- Each change must see every earlier change of its row, and each declaration the owner before it.
- A new epoch must start with no owners. A row may be missing only if its broker's client already doubted the lease.
- At the end, all seven tables must hold exactly the rows that the answers imply, under the right leases.
- In a shape, each call must find exactly the row and the children that the calls before it left, with every column whole. Each addition to a counter
  must find a count of its own. At the end every index is listed, and must give the same rows as its table, in order.

Answers are judged as they come, so the driver keeps 32 bytes for each client ID however long it runs. The tests give the
checker stores with planted flaws, and it must find each.

## Named measurements

`twinlog bench measure NAME` prints the report as JSON, then a last line with the name, the field that matters and its
value. It takes every option of the wave, and `--nodes`, `--memory`, `--cores-per-node`, `--server-flag` and `--jvm-flag`. Unless the table
says otherwise it runs the wave at 60,000 a second. The report also has `peakMegabytes`, the most that any node had
resident, and `failovers`. Waits are timed to about 10 ms.

| Name | Figure |
| --- | --- |
| `find-max`, `peak` | The wave's highest rate with p99 within 10 ms; and at any latency |
| `wave` | p99 |
| `claim`, `one-key` | The claim's highest rate; and with every claim on one client ID |
| `cpu` | CPU seconds of all nodes for 100,000 claims, flat out |
| `one-caller` | The wave's rate with one call open at a time |
| `two-cores` | The wave's highest rate with each node pinned to two cores. It needs 18 |
| `shapes` | The lowest ratio of the chosen [shapes](#shapes) to their bases |
| `capacity` | The MiB in memory tables when a table with an index has filled them, and its `rows` |
| `watch-pause` | The gaps that a watcher of the client IDs is told of after it stops reading for 6 s; `caughtUpMs` too |
| `mirror-burst` | From deleting half of a million rows at once until a mirror has caught up; `listedMs` is its first listing |
| `idle` | The busiest node's share of a core, when brokers only renew their leases |
| `disk` | Disk and mixed commits a second, of 20,000 offered on uniform keys beside the wave |
| `slow-disks` | p99 with every disk write of every node slowed by 100 ms; `healthyP99Ms` is that just before. It runs only from a checkout |
| `interactive`, `http` | The highest rate of admissions alone: in two round trips; as JSON to all nodes |
| `blocking` | p99 of the whole wave as plain `db.transact` code on virtual threads, with 40 brokers and `--tls`, which any measurement takes. It warms up for 24 s, and the driver has six carrier threads |
| `ten-million`, `thousand-clients`, `cache-misses` | The highest rate with ten million devices; with 1,000 brokers; with a user for each client ID |
| `failover`, `freeze`, `handover` | The longest gap when the lock manager gets SIGKILL; SIGSTOP; SIGTERM |
| `failover-idle` | The same for SIGKILL on a new cluster, probed 500 times a second |
| `rejoin` | From starting a killed follower until it is ready |
| `reset` | A majority restarts. From the last of them listening until every device is back in; `firstCommitMs` too |
| `broker-death` | A broker and the lock manager die together. Until every displaced device is back in |
| `lease` | From ending a lease until its 250,000 rows are gone. The latencies cover that time |
| `expiry` | From the moment at which a million rows expire until they are gone. The same |
| `columns` | The slowest of six changes to the columns of two tables of 2 million rows, under the wave |
| `overload` | Commits as a share of the peak, when three times the peak is offered and refusals are retried at once |
| `retry-storm` | The share of the peak that is answered in time when 36 clients offer five times the peak, in calls of 20 puts with a timeout of 300 ms, each tried up to three times. Use `--nodes 3 --cores-per-node 2`, so that the driver can offer that much |
| `interactive-storm`, `disk-storm`, `cold-storm` | The same for two reads and a put in `transactAsync`; for a put in a disk table; for a short scan of a disk table that no cache holds |
| `stampede` | Every node restarts, and two million devices return through 300 clients. Their rate with a million waiting, a third of the clients retrying after 300 ms and long programs beside them, as a share of the rate of a calm return |
| `hot-row` | Commits a second when 1,000 threads each read one row and write it back |
| `burst` | Commits for each call when those clients make 150,000 calls at once and retry until each is answered |
| `greedy` | The wave's p99 while one more client keeps 60,000 claims open |

## Capped links

`scripts/capped-links MBIT` starts nine nodes in network namespaces, caps each one's link to the others, and runs the wave with any options that follow. It then prints what each node sent.
It needs Linux with `unshare`, `nsenter`, `ip`, `tc` and `curl`, and no root. Run it with no arguments to see how to set racks, flags or another build.

## The driver's own cost

`scripts/driver-cost` runs the wave, or with `--claim` the claim, through the real client against a stand-in that answers from an array.
It takes the wave's options, checks every answer, and prints the CPU time of the driver and the client for each call. Use it to see whether
they can offer a rate, and to profile them.
