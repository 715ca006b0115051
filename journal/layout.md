# Modules and names

## The problem

One module, `core`, held 50,000 lines. Its packages `engine`, `manager`, `commit` and `state` did not say what lived where. Many classes had private metaphors for names (`Hearing`, `Steward`, `Bench`), and 37 names were used twice.

## What was done

`core` became five Maven modules, so the compiler now keeps the layers apart: `ports`, `storage`, `cluster`, `transactions` and `node` (7af998cb). About 130 classes were renamed, with their variables (a86953e3). The measurements left the tarball (77106adc).

A renamed variable can come to hide a field with no error from the compiler. So every method's instructions were compared before and after, with names left out. Only the one method that had been moved by hand differed.
The script did rename a few methods wrongly, because `Tally` had meant four different things. The compiler caught one of them, and a search found the rest.

## Splits that were tried and dropped

| split | why not |
| --- | --- |
| Recovery out of the disk log's package | Five classes on one side use the other, and seven the other way. The packages would form a cycle, and most of their members would have to be public |
| Compiling apart from running | The compiler builds twenty kinds of object that only the runner uses, and a call's frame asks for its plan |
| RocksDB and backups into `storage` | They read formats of `cluster` and `transactions`, which stand above it. The simulator would also come to need RocksDB |
| HTTP as a module | An embedded node serves HTTP, and `twinlog-server` is the artifact that users name |
| The brokers' modules in one folder | The manual gives `-pl artemis` and `-pl registry`, so users' build scripts would break |

## Old and new names

Older entries of this journal use the old ones.

| package | old → new |
| --- | --- |
| `bench.load` | Crew → LaneThreads, Mailroom → CallQueues, Tally → RunCounts |
| `client.internal` | Node → KnownNode, Nodes → NodeDirectory, Session → LeaderSession, Watches → WatchRouter, Window → ConcurrencyLimit, Locator → LeaderLocator, Names → ColumnNames, ChangeRoom → ChangeQuota, Standby → StandbyConnections |
| `client.socket` | Doorbell → SelectorWakeup |
| `cluster` | OrderResult → AdminResult |
| `cluster.disklog` | Crossing → EraTransition, DiskSide → DiskReplica, Doubt → VoteFence, Founding → Bootstrap, Hearing → RecoveryQuorum, Life → Generation, Rivals → ForkResolver, Tally → FlushCounter, Identity → DiskIdentity, Replay → LogReplay |
| `cluster.health` | Checkup → SlowLeaderDetector, LoopWatch → LoopStallMonitor |
| `cluster.membership` | Context → ClusterContext, DeathWatch → CrashDetector, Group → RaftGroup, Lead → PeerLead, Pace → Intervals, Levels → FeatureLevels, Vacancies → SeatDowntime, Timings → RecentSamples |
| `cluster.memorylog` | Window → EntryWindow |
| `cluster.messages` | Charter → BootstrapConfig, Roster → ClusterConfig, Report → NodeReport, Standing → NodeState, Vitals → HealthReport |
| `cluster.roles` | Orders → AdminOperations, Steward → Reconfigurator, HandOvers → LeadershipTransfer |
| `node` | FrontDesk → HandshakeHandler |
| `node.integrity` | Appeals → VerificationScheduler, Doubts → DivergenceEvidence, Inquiry → ChecksumPoll, Judge → DivergenceDetector, Mark → ChecksumMark, Marker → MarkWriter, Note → ChecksumMessage, Reading → ChecksumSample, Survey → VerificationScan, Tally → RowDigest, Vote → ChecksumVote |
| `node.leader` | Client → ClientState, Link → ClientLink, Notes → ProgressNotes, Orphans → OrphanedOutcomes, OutcomeRoom → OutcomeQuota, Silences → IdleTimes |
| `node.replica` | Probation → CallQuarantine, Shrinkage → BulkDeleteDetector, Links → ClientLinks, Inspector → EngineInspector |
| `node.sessions` | Bench → ExecutionContext, Desk → LoopRequests, DiskLog → DiskCommitQueue, Workplace → WorkerGroup, Runner → CallRunner, Transaction → LockingTransaction, Transactions → InteractiveTransactions, View → TableView |
| `node.watches` | Audience → WatchIndex, Cursor → WatchCursor, Group → WatchGroup, History → ChangeHistory, Watch → WatchStream, Watches → WatchService |
| `ports` | TallyStore → FlushCountStore |
| `raft` | Feed → FollowerPipeline, Host → RaftHost |
| `server.clients` | WatchRoom → WatchQuota |
| `server.embedded` | Verdict → ExitRequest, Neighbours → EmbeddedNodes |
| `server.http` | Hoarders → StalledConnections, ConnectionPlaces → ConnectionLimit, Pieces → BodyChunks, Answer → HttpAnswer, Dispatcher → RequestDispatcher |
| `server.json` | Transactions → JsonTransactions |
| `server.storage` | TallyFile → FlushCountFile |
| `server.transport` | Post → WorkerSlot, Host → CarrierThread, Spread → WorkerPlacement, Detours → ConnectionProxy, Strangers → UnidentifiedConnections |
| `server.warmup` | Drill → WarmupLoad, Rehearsal → StartupWarmup, Stage → WarmupCluster, Understudy → SuccessorWarmup, Caller → ToyClient, Traffic → WarmupTraffic |
| `storage.memory` | Rosters → LeaseRowIndex, Tallies → TableCounters, Cursor → KeyCursor, Editor → RowEditor, Reshaper → TreeBalancer, Heap → BlockHeap, Rows → RowLayout |
| `transactions.admission` | Line → AdmissionQueue, Holding → Reservation, Pool → MemoryPool, Budget → HeapBudget, Binding → SessionBinding |
| `transactions.commit` | Gate → Safepoint, Spares → ObjectPool, Latencies → LatencyHistogram |
| `transactions.diskrows` | Found → FetchResult, Wanted → FetchRequest, Holds → WritePins, LineGauge → QueueDelayEstimator, Fetched → FetchedRows |
| `transactions.execute` | Room → MemoryQuota, Frame → CallFrame, Frames → CallFrames, Key → CompiledKey, Lease → LeaseRow, Check → CompiledCondition, Indexes → IndexMaintainer |
| `transactions.state` | Cut → LogWatermark, Round → ApplyRound, Backlog → ApplyBacklog |
