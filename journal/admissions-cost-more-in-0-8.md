# What the new rules cost an admission

`scripts/bench-agent 20000:1 20000:1 20000:1 20000:1 1000:1 40000:100 40000:100` ran on 32 cores of an AMD EPYC, three times for each version, in turn. The figures are the agent's CPU time for each admission, in µs.

| run | 0.7.0 | with the new rules |
| --- | --- | --- |
| The fourth at 20,000 a second, mostly takeovers | 63.5, 61.3, 47.0 | 62.5, 53.4, 50.6 |
| 1,000 a second | 346, 318, 372 | 384, 406, 358 |
| The second at 40,000 a second, mostly new IDs | 35.4, 35.1, 29.3 | 43.3, 43.1, 39.2 |

The last is 23% more, and its p50 rose from 4 to 20 ms to 17 to 90 ms.

One cause was plain from the code. 0.7.0 returned at once for a request that keeps no session and has no row, and `SessionRule` built its sets for each. That exit is back.
It was then measured only on a busy machine, once for each version, at 20,000 new IDs a second: 64.0, 62.4 and 73.1 µs against 56.2, 60.9 and 67.8. The agent's thread allocated 8% more, and its profile had no one place that stood out.

The objects that `Handshake` made for each step, and the further futures of `takeId` and `release`, [went next](agent.md#trimming). On a busy machine an admission then cost no more than in 0.7.0.
