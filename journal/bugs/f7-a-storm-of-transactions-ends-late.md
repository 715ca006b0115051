# In a storm of transactions, refusals come after their deadlines (open)

**Found by** an independent test of load.

**How it showed.** 100,000 virtual threads call `transact` with a timeout of 300 ms, and again at once when refused. On eight cores of a busy machine, about 6,500 a second committed in time, against 35,000 or more for 1,000 patient threads. Most refusals came over a second after their call began, and the last after 5.2 s.

**Cause.** To end them all in time, the process would have to refuse 330,000 calls a second. `OpenTransactions` rations its refusals, so that the event thread can serve the transactions that have begun.

**What is fixed.** On slower processors commits stopped altogether. The ration was for each pass of the event thread, so refused threads still filled the scheduler's queue, and the open transactions waited behind them for every trip. They also waited for the same monitor.
Now at most 256 refused threads wait for a processor, and a caller that must queue takes no lock. In one run each on eight very busy cores, commits in time rose from 13 a second to 2,401, where 1,000 patient threads got 6,002 and 7,557.
`CrowdTest.refusalsWaitUntilEarlierRefusedThreadsHaveRun` shows the limit.

**The late refusals** have no fix. Two were tried, for two runs of 8 s each. Neither ended the late calls, and both stopped nearly all commits.

| attempt | commits in time | slowest refusal |
| --- | --- | --- |
| As it is | 50,618 and 55,946 | 5.2 s |
| A blocked caller ends its own wait at the deadline | 1,223 and 628 | 9.9 s |
| Refusals are not rationed | 0 and 58 | 6.7 s |

No order of work can do it. Each thread is always in a call, so the mean call lasts the number of threads over the calls that end in a second. A mean under 300 ms needs those 330,000, which is a matter of processors.

**Test.** `CrowdTest.aStormOfTransactionsEndsByItsDeadline`, which is expected to fail. Each refusal there takes 50 µs of a scripted clock, in place of saturated processors.

**A profile.** On 68934cda and eight very busy cores, two storms committed 12,700 and 14,200 a second in time, where 1,000 patient threads got 26,700. They refused 34,000 and 39,000 a second, nine in ten of them late.
The process took 50 µs for each call that ended. Over half of that was in the JVM: resuming cold stacks, scheduling them and collecting. Stack traces were 6%. So 330,000 a second would need about ten cores, however cheap the client's own code were.

The test alone could pass if a long queue were refused early, on a guess of what a refusal costs. That was not built. The same guess would refuse calls during a failover that would have succeeded, and the storm would be as late as before.
