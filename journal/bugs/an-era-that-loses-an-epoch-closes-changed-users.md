# An era that loses a whole epoch closes the devices of changed users

**Open.** **Found by** an independent test of [the fix for eras](an-era-closed-every-device.md), with Aedes.

**How it showed.** The test copied the folders of stopped nodes, started them, connected devices, and put the copies back with `--disk-restored`. Every device was closed. With copies of paused nodes, exactly the right ones were.
The [stamps](../row-stamps.md) have since ended that for users whose rows are unchanged.

**What is left.** A user whose row differs from the one that its broker last saw can lose its devices, even if it has only gained a role or a password since the era. They can log in again. It takes a broker or agent that is away meanwhile, or a change that the era has undone.

**Cause.** The start after the copy began an epoch that the copy never saw, and the broker's version is of that epoch. `ChangeLog.canReplayFrom` refuses it, and only a replay that is open for an older ticket can still answer. A stamp then says that the row has changed, but not how.

**What might fix it.** The replay could go on from the end of the last epoch that the disks kept. It would have to tell a lost epoch from one of another history, and a mistake would keep a device whose user has lost something. It has not been tried.

**Tests.** `EraTest.aCopyOfAStoppedNodeKeepsTheUnchangedAndNobodyWhoLostSomething`, and `andThoseWhoHaveOnlyGained`, which is expected to fail.
