# A switch from slow disks times out

**Open.** **Found by** an independent test.

**How it shows.** With flushes of 600 to 700 ms, 5 of 6 runs of `standby switch` passed the default 10 s and exited with 5. No site was the primary until the command was repeated, which worked each time. With up to 500 ms none did.

**Cause.** The fence [waits for its last commits](a-slow-disk-gave-a-gap-at-a-planned-switch.md), and then needs several flushes for its reset. The command gives all that one call's timeout.

**What should do.** `Site.order` could wait for as long as the site answers and is turning. It has not been tried. A longer `--timeout-ms` extends the wait.

**Test.** None.
