# What the fixes of 0.5.0 cost

Nine nodes and the driver shared an idle machine of 32 cores, and each commit ran alternately with ee06ee18. The command was `./twinlog bench measure peak --seconds 20 --warmup-seconds 25`.

| commit | the wave flat out, thousands a second | ee06ee18 beside it | the median is less by |
| --- | --- | --- | --- |
| fc227cdc | 859, 958, 886, 888 | 942, 921, 1,104, 928 | 5% |
| f87fe805 | 1,011, 988, 880 | 981, 1,047, 1,059 | 6% |
| 93a5fee2 | 779, 981, 1,014 | 787, 1,018, 1,115 | 4% |

The last pair of the last row had the quietest host, and there the loss is 9%. In that row the nodes used 2.05 to 2.26 CPU-seconds for 100,000 transactions, against 1.84 to 2.12.
An early search for the highest rate with p99 within 10 ms was less steady: 529, 929 and 717, against 947 and 894 for ee06ee18.

The second flush of [the disk log's mark](bugs/h8-bad-bit-passes-for-a-torn-tail.md) has not been timed by itself. Each bug's file has its cost in availability.
