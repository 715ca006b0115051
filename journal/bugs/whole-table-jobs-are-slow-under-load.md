# `verify` and a standby's first copy are slow under load

**Open.**

- **Found by** [the users' case at full size](../the-users-case.md#large-disk-tables), with 18 GB of disk tables and a lock manager whose cores were nearly full.
- **How it shows.** `verify` took 839 s, against 120 s with no load, and a failover makes it begin again. A first copy went at 5 to 8 MB a second.
- **Cause.** Each reads one page at a time through the lock manager's loop. For `verify` the followers read 200 to 350 MB a second and the lock manager 29. Its reading thread ran for 8% of the time, waited for a core for 27%, and otherwise for the loop.
  The link was not traced. It reads one page in each round, and its calls took about 150 ms.
- **Tried.** The link got Java's optimising compiler, which took it from about 5 to 7 MB a second. More pages at a time would take processor time from the calls, and were not tried.
- **Test.** `WholeTableJobsTest`, which is expected to fail. With passes of 20 ms at the lock manager, `verify` takes 10 times as long there, and a first copy 6 times.
