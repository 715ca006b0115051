# The status showed `tables -1` after a drop

- **Found by** using the command, once, on real processes.
- **Cause.** A thread adds its bytes to the store's total only when they reach 1/4096 of it. A drop took off all of a table's bytes, with those that an idle thread had yet to add. The status rounds a few bytes below zero down to -1 MiB.
- **Fix.** A drop first collects every thread's bytes. The total is also never given as less than zero, since one thread can delete the rows of another.
- **Cost.** None that shows.
- **Test.** `TableAccessTest.aDropLeavesNoBytesThoughAThreadHadYetToReportItsOwn`, which got -32 bytes before.
