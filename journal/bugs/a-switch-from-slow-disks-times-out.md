# A switch from slow disks timed out

**Fixed.** **Found by** an independent test.

**How it showed.** With flushes of 600 to 700 ms, 5 of 6 runs of `standby switch` passed the default 10 s and left no primary.

**Cause.** The fence [waits for its last commits](a-slow-disk-gave-a-gap-at-a-planned-switch.md), and then needs several flushes for its reset. The command gave all that one call's timeout.

**Fix.** A change of role gets twelve, and a fence whose outcome is unknown is repeated. The promotion is repeated while the link writes. The fence waits for its commits for as long as the disk log moves, up to a minute.

**Test.** `SiteLimitsTest`.
