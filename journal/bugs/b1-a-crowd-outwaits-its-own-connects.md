# A crowd of devices kept a busy broker working for those that had given up

- **Found by** an independent test with real brokers, which failed in 2 of 5 runs on a busy machine.
- **How it showed.** 12,000 devices come to two brokers within a second, and try again after 5 s with no answer. On three cores of a busy machine the count stood still for up to 15 s, and a connected device's publish waited for up to 4 s.
- **Cause.** A CONNECT needs Artemis's threads twice, to be vetted and for its session, and each time it queued behind the whole crowd. So most answers came after their clients had gone, and connected clients waited in the same queue.
- **Fix.** `Intake` gives those threads 128 CONNECTs at a time. The rest wait at no cost, and drop out when their clients leave. Those that have their ID go first, and after a second's wait the newest does.
- **Test.** `IntakeTest`. No test in the build times a crowd.
- **Cost.** In a crowd, CONNECTs are not answered in order. 128 slow logins hold up other CONNECTs, however many threads the broker has.
- **A failed attempt.** Pacing only the vetting left a queue of sessions, and took 18 and 38 s.

These runs had three cores of a machine whose other load varied, so they are rough:

| | all are in after | longest publish |
| --- | --- | --- |
| Artemis alone, with no security | 7 s, 10 s | 1.3 s, 3.4 s |
| Before | 20 s, 39 s, and 5,339 after 45 s | 1.2 s, 4.0 s, 2.8 s |
| After | 19 s, 24 s, 30 s | 1.0 s, 0.7 s, 1.4 s |

A starved broker still stalls for some seconds. In one such run clients left after under 2 s in the plugin, so they had probably spent the rest in the kernel's queue of sockets to accept.

On eight shared cores, in three alternating runs each, all were in after 8 to 12 s before and 9 to 12 s after. The longest publish fell from 0.7, 1.5 and 2.1 s to 0.4, 0.6 and 0.4 s.
