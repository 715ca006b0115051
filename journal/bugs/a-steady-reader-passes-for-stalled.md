# A steady HTTP reader is cut off as stalled

**Open.**

- **Found by** an independent test of HTTP. 0.6.0 has the bug too.
- **How it showed.** A watcher that read 2 MiB a second was cut off inside a transaction of 21 MB on every node, and so never got past it. The answer of 12 MB to a write was cut off too.
- **Cause.** Such an answer alone makes memory short, and its socket must then take 128 KiB in each half second. The kernel held 4 MB, and took more only once a third of that had gone.
- **Tried.** `Sockets.limitUnsent` for HTTP, and counting up to 512 KiB of earlier reading for later. Watchers at 1 and 2 MiB a second then passed, and the runs at lower rates and of the write were cut short. But `HttpLimitsTest.watchersThatStopReadingHoldUpNobody` failed in one run of two, on crowded cores: its bystander's watch ended before any change. That was not traced, so the change was left out.
- **Test.** `StalledConnectionsTest.aReaderWhoseKernelTakesItsShareInBurstsStays`, which is expected to fail.
