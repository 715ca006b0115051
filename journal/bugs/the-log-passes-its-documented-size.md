# The disk log took up to twice its documented size

- **Found by** an independent test of the limits, which saw `log/` at 758 MB and growing. The manual gives it 512 MiB.
- **How it showed.** On one node that took 5,000 commits of 1,200 bytes a second, the folder swung between 586 and 932 MiB. It did not grow without end. After a burst, a quiet node kept what it had.
- **Cause.** The log kept a full 512 MiB of entries, and a cut freed nothing by itself. A blob file goes only when a merge has dropped its keys. Those are tiny, so their levels fill, and are merged, only every few hundred megabytes of entries.
- **A second cause** showed at full size, where two restarted nodes passed 670 MiB after the first fix. A node cuts only where its tables were flushed, and forgot those places in a restart. It then waited for twice the usual size.
- **A wrong guess.** The oldest blob file is never freed, since it holds the node's identity. But that is one file of 6 MB, and it holds no other back.
- **Fix.** `LogReclaimer` merges the range after each cut. The log keeps 416 MiB, which leaves room for its steps of 24 MiB and its other files. The same run then swung between 456 and 476 MiB.
  After a restart, `OldEntries` reads the oldest entries to find places to cut. A node that was restarted under load then took at most 482 MiB, where it had taken 831. Storing the places would have needed rules for forks, eras and earlier releases.
- **Cost.** A node needs a copy of the tables after missing 416 MiB of commits, where it was 512. Each cut brings a flush and a merge of a few megabytes in the background. A restarted node reads its old log once.
- **Test.** `LogSpaceTest.aCutGivesItsRoomBackThoughNothingMoreIsWritten`, and `LogSizeTest` in the simulator.
