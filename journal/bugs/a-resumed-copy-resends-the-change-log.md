# A resumed copy of the disk tables took the whole change log again

- **How it showed.** In the simulator, a copy whose source died late in the change log went back to that log's start. By default it holds up to 1.2 GiB.
- **Cause.** The new source could not tell what the log had gained and lost meanwhile.
- **Fix.** The joiner keeps every segment before the one that it was in. Those can only have lost whole ranges, which the source deletes as it does dropped tables.
- **Cost.** One small part for each table in each kept segment.
- **Test.** `ResumedDiskCopyTest.soItDoesInTheChangeLog`. It was not tried on real processes.
