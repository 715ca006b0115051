# A busy disk row starved behind its client's other writes

**Found by** an independent test that recorded clients' requests.

**How it showed.** One client kept 1,500 puts in flight to a disk that flushes in 20 ms, and added to one counter five times a second. 110 of 150 additions failed, with no fault.

**Cause.** A call gives up its room in the disk log while it waits for a lock. Once woken, it joined `AdmissionQueue` behind all its client's calls, while the row's other writers waited for it. So the row took one commit for each length of that line.
The room that it gave up also counted as a commit that had taken no time. Beside that, `StageQuota` took every real commit for queued, and let only 16 to 40 into the log at once, which made the line longer.

**Fix.** A commit is urgent if it has waited for a lock, if others wait for its locks, or if its client queues transactions for one of its rows. A credential's urgent commits have turns of their own, and may pass its quota in the disk log by as much again.
Only commits that went through the log are timed.

**Cost.** A credential that floods with both contended and other writes can take two shares of the disk log. With the turns alone, the other puts of the case fell from 72,000 to 36,000. With both parts 109,000 committed, and no call failed. Those are single runs on shared cores.

**Tests.** `BusyRowTest`, and those of urgent and withdrawn calls in `AdmissionQueueTest`.
