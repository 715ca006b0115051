# A test probed one HTTP thread, and wrote through another

**Fixed.** The test was wrong, and the product was not.

- **How it showed.** `HttpLimitsTest.aWriteThatWaitsForALockManagerIsDroppedWithItsCaller` once waited in vain for its write to be refused.
- **Cause.** The test freezes the lock manager, and needs a write that the node keeps back. It took one refused probe as proof that the node had noticed. But each HTTP thread has its own client, and an idle one pings once a second.
  A probe on a thread with no session is refused after half a second, when another thread may still send. That write was sent while its caller waited, and so it rightly ran.
- **Evidence.** With the write sent 550 ms after the freeze, the same line failed in 6 runs of 10. With the probe, which is slower on a crowded machine, it failed in none of 35.
- **Fix.** The probes and the write share one socket, and so one thread. The write is pipelined behind a probe, so it is running when its caller leaves. The assertions are the same.
- **Test.** The new form passed 35 runs of 35.
