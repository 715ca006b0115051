# The journal

Each file records one design decision: the problem, the options that were tried, their numbers, and the wrong guesses. A file tells of the code as it was when
it was written. One that was overturned says so at its top, and names what replaced it. [The manual](../README.md#the-manual) describes the product of today.

The commits from 0.7.0 (44efec17) to most of 0.8.0 were folded into one, a5467295. So hashes from that stretch name builds that are no longer in the history, and designs that lost are among them.

## The two logs and their members

- [Our own Raft, and not a library](own-raft.md)
- [Voters with no disk](diskless-voters.md)
- [Evidence of a death](deaths.md)
- [When to reset the memory tables](resets.md)
- [Clocks and epochs](clocks-and-epochs.md)
- [Exposing an old disk](old-disks.md) (overturned in part)
- [Two policies for a restarted disk](restarted-disks.md)
- [Telling a bad block from a disk that is only away](bad-blocks.md)
- [Checkpoints of the disk tables](checkpoints.md)
- [One change log for watches and backups](change-log.md) (overturned in part)
- [The feature level](feature-level.md)
- [What a version means](versions.md)
- [Finding divergence](divergence.md) (overturned in part)
- [Routine comparisons of the disks](routine-comparisons.md)
- [Disputes: what happens when no majority can be trusted](disputes.md) (overturned in part)

## Failovers and the log's flow

- [Fast failover against false failover](failover.md) (overturned in part)
- [A warm successor](warm-successor.md) (overturned in part)
- [Letting background work yield](background-work.md)
- [The seconds after a failover](after-a-failover.md)
- [Work that outlasts a lock manager](slow-work-and-failovers.md)
- [One controller for the log's flow](one-controller.md) (overturned in part)
- [Moving the lead off a sick machine](sick-machines.md)
- [Getting past the leader's link](leaders-link.md) (overturned in part)
- [How the memory log reaches eight followers](fan-out.md) (overturned)
- [Direct delivery across zones](direct-delivery.md)
- [A zone that loses packets](lossy-zones.md)
- [One measure of a link's health](link-health.md) (overturned in part)
- [A follower's current read in one round trip](current-reads.md)
- [Where a call's time goes at high rates](latency-at-high-rates.md) (overturned in part)
- [When an entry is proposed, and when answers leave](pacing.md) (overturned in part)
- [Beats, and three workers on small machines](beats.md) (overturned in part)
- [A beat for the disk log, under a heavy memory load](disk-beat.md)
- [A thread for each core](thread-per-core.md)
- [The slowest 1% on three cores](tail-latency.md)
- [The first half minute after loading](after-loading.md)
- [A client that cannot reach the lock manager](detours.md)

## Running transactions

- [One life for every call](one-life-for-every-call.md) (overturned in part)
- [Reads that are checked at the commit](checked-reads.md)
- [Blocking code: fewer trips, and a busy row that keeps up](blocking-code.md)
- [Blocking code on small machines: where it ends](blocking-on-small-machines.md)
- [One request path, run by many workers](request-path.md) (overturned in part)
- [One loop, and running ahead of the log](sequencer.md) (overturned in part)
- [Mixed commits](mixed-commits.md) (overturned in part)
- [The speed of transactions that take locks](locking-speed.md) (overturned in part)
- [A busy row is held only from its step to the commit](busy-rows-and-latches.md)
- [Nothing stale passes for current](stale-answers.md)
- [Programs that are sent whole](unprepared-programs.md)
- [Overload: where the queue stands](overload.md) (overturned in part)
- [Refused calls, new transactions and hot rows wait in the client](waiting-in-the-client.md)
- [Credit and fair shares](fair-shares.md)
- [A crowd that connects at once](handshakes.md)
- [A thousand clients, and a deep backlog](many-clients.md) (overturned in part)
- [What requests can cost the engine](engine-review.md) (overturned in part)

## Speed

- [What limits the wave on one machine](wave-limits.md)
- [What a prepared transaction costs the lock manager and the client](transaction-cost.md)
- [Flattening the path of a call, and why calls do not run on every node](call-path.md)
- [Inlining the row path, and nothing else](inlining.md)
- [Calls with no object](plain-calls.md)
- [The compilers' turns on a full node](compilers-turns.md) (overturned in part)
- [The spikes that end the search](spikes.md)
- [The tail at peak](tail-at-peak.md)
- [What the new rules cost an admission](admissions-cost-more-in-0-8.md)
- [Other shapes against 0.5.0](other-shapes.md)
- [Followers apply beside their loop](appliers.md)
- [Ten thousand watches](many-watches.md)
- [Coming back: restarts, copies and lost zones](coming-back.md) (overturned in part)
- [Where a recovery's seconds go](recovery-timelines.md)
- [Failures at full size](failures-at-full-size.md)
- [What a call costs the client](client-cost.md)
- [The processor at the brief's load](light-load.md) (overturned in part)
- [Entries that leave no garbage, and followers that wake less](entry-ring.md)
- [How many threads run the wave, and where it ends](threads-by-load.md) (overturned in part)
- [Which thread touches which socket](threads-and-sockets.md) (overturned in part)
- [Socket buffers that are kept](socket-buffers.md)
- [What the lock manager's loop spends its time on](loop-speed.md) (overturned)
- [Doing a call's first work before it reaches the loop](work-before-the-loop.md) (overturned)
- [Two threads taking turns at the loop](taking-turns.md)
- [One sequencer, or execution split by key](split-execution.md) (overturned in part)
- [The garbage collector](collector.md)

## Tables and memory

- [Tables that many workers share](shared-tables.md) (overturned in part)
- [What a row costs the memory tables](leaner-tables.md) (overturned in part)
- [Compact rows and a fuller hash index](compact-rows.md)
- [Which memory tables pay for ordering](table-layout.md) (overturned in part)
- [Index entries that lie in their rows](derived-indexes.md)
- [Finding the rows of a lease](lease-rosters.md)
- [Changing a table online](changing-tables.md) (overturned in part)
- [Identities of tables and histories](identities.md)
- [Rows that expire, and keyed requests](expiry-and-keys.md) (overturned in part)
- [Bounding memory by what is reserved](reserved-memory.md)
- [A counted budget, and the rest of the 2 GB](counted-budget.md) (overturned in part)
- [Heap budgets that did not add up](heap-budgets.md) (overturned)
- [Two stores on RocksDB, and where its defaults mislead](stores.md) (overturned in part)
- [One flush for a disk commit](redo-log.md) (overturned in part)
- [Disk commits by the batch](disk-batches.md) (overturned in part)
- [A busy disk row](busy-disk-rows.md)
- [A lane of credit for disk writes](disk-lane.md)
- [Writing the log, the outbox and the change log once](writing-once.md)
- [Recent disk writes on a tape](recent-writes.md)
- [Loading disk tables and building their indexes](bulk-disk-work.md)
- [Disk reads that were wasted, or stood in the wrong line](disk-reads.md) (overturned in part)
- [Disk tables that do not fit in memory](large-tables.md)
- [Cold rows: who reads them](cold-rows.md)

## Interfaces and operation

- [Running in Kubernetes](kubernetes.md)
- [Filters and descending scans](queries.md)
- [Queries and watches by topic](topics.md)
- [A standby site](standby.md)
- [The client: threads, and finding the lock manager](client.md) (overturned in part)
- [The registry](registry.md)
- [A broker's users: when a connection ends, and who may take its ID](broker-users.md)
- [A broker's rules: permissions, limits, kicks and sessions](broker-rules.md) (overturned in part)
- [A fleet that reconnects to Artemis, and the private fields that stay](artemis-reconnects.md)
- [The agent, and imported users](agent.md)
- [One live session for each client ID](one-live-session.md)
- [What Artemis does with the session of a device that has moved](moving-sessions-on-artemis.md)
- [What Aedes does with the queue of an outdated session](backlogs-on-aedes.md)
- [One sequence for a CONNECT, and brokers in the simulator](one-connect-sequence.md)
- [Who owns a receipt of QoS 2, and when it ends](when-a-receipt-ends.md)
- [Ending a right on every broker](ending-rights.md)
- [Stamps in the rows of users](row-stamps.md)
- [Shared and exclusive queues](shared-queues.md)
- [What a client sends before its CONNACK](packets-before-the-connack.md)
- [HTTP as a gateway through the Java client](http-gateway.md)
- [A node as a library](embedding.md)
- [Where credentials live, and where rights are checked](credentials.md)
- [A credential that is confined to one tenant](tenant-credentials.md)
- [The audit trail](audit-trail.md)
- [Naming the culprit](naming-the-culprit.md)
- [Why a device is offline](device-history.md)
- [What ships, and how fast the command starts](packaging.md)
- [Slips of an operator, and what the machine withholds](operators-slips.md)

## Testing and measuring

- [Every bug, and its state](bugs/README.md)
- The arguments that no fix exists, read again: [the store](no-fix-arguments-store.md), [Artemis](no-fix-arguments-artemis.md), and [the agent](no-fix-arguments-agent.md)
- [What the fixes of 0.5.0 cost](costs-0.5.md)
- [What the fixes of 0.9.0 cost](what-the-fixes-cost.md)
- [The targets of 0.4, met and missed](targets-0.4.md)
- [The simulator, and whether it has teeth](simulator.md)
- [Safety rules that no seed pinned](broken-rules.md)
- [Fault testing on real processes](fault-testing.md)
- [Running the tests side by side](test-lanes.md)
- [Tests that fail by chance](tests-that-fail-by-chance.md)
- [Independent tests of the fixes of 0.9.0](passes-0.9.md)
- [The promises that 0.8.0 had narrowed](promises-0.9.md)
- [The fault tests of 0.9.0, and those that had given way](fault-tests-0.9.md)
- [The final check](final-check.md)
- [The last check of 0.5.0](last-check-0.5.md)
- [The recorded check of 0.6.0](recorded-check-0.6.md)
- [The load driver](load-driver.md)
- [The workloads, exactly](workloads.md)
- [The baseline](baseline.md)
- [Modules and names](layout.md)
- [Real power cuts under the redo log](power-cuts.md)
- [The whole check of 0.6.0](whole-check-0.6.md)
- [The targets of 0.6, met and missed](targets-0.6.md)
- [The figures of 0.7.0 and earlier](figures-0.7.md)
- [The independent tests of 0.7.0](passes-0.7.md)
- [The recorded check of 0.8.0](recorded-check-0.8.md)
- [A second reading of 0.8.0](second-reading-0.8.md)
- [The targets of 0.8, met and missed](targets-0.8.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Failures at full size](failures-at-full-size.md)
- [The users' own case, at full size](the-users-case.md)
- [The wave against 0.7.0, part of the way to 0.8.0](wave-against-0.7.md)
- [The wave in three zones](three-zones.md) (overturned in part)
- [Measuring zones on one machine](measuring-zones.md)
- [A trial of one rule for beats](one-beat.md)
