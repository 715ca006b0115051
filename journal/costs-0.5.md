# What the fixes of 0.5.0 cost

Nine nodes and the driver shared an idle machine of 32 cores, and each commit ran alternately with ee06ee18. The command was `./twinlog bench measure peak --seconds 20 --warmup-seconds 25`.

| commit | the wave flat out, thousands a second | ee06ee18 beside it | the median is less by |
| --- | --- | --- | --- |
| fc227cdc | 859, 958, 886, 888 | 942, 921, 1,104, 928 | 5% |
| f87fe805 | 1,011, 988, 880 | 981, 1,047, 1,059 | 6% |
| 93a5fee2 | 779, 981, 1,014 | 787, 1,018, 1,115 | 4% |
| 35e3d80d | 803, 977, 1,002 | 762, 1,081, 1,108 | 9.6% |

The last two pairs of the last row had the quietest host, and each lost 9.6%. In them the nodes used 2.09 and 2.05 CPU-seconds for 100,000 transactions, against 1.84 and 1.87.
An early search for the highest rate with p99 within 10 ms was less steady: 529, 929 and 717, against 947 and 894 for ee06ee18.

On 1a76e261 each run was `scripts/ladder`, and then `failover` and `freeze` at 350,000 a second. The rows are in the order in which they ran. No call failed, and no answer was wrong.

| commit | host wait, s | highest rate with p99 within 10 ms | at 60,000: p50 and p99, ms; CPU-s for 100,000 | killed: gap and slowest call, ms | frozen: the same |
| --- | --- | --- | --- | --- | --- |
| ee06ee18 | 436 | 500,000 | 1.40, 2.69; 10.1 | 98, 169 | 501, 590 |
| 1a76e261 | 199 | 500,000 | 1.36, 2.58; 10.5 | 68, 285 | 555, 773 |
| ee06ee18 | 37 | 900,000 | 1.17, 2.12; 9.1 | 112, 371 | 475, 675 |
| 1a76e261 | 33 | 800,000 | 1.31, 2.40; 10.5 | 104, 363 | 487, 636 |
| ee06ee18 | 16 | 900,000 | 1.19, 2.15; 9.2 | 148, 228 | 534, 666 |
| 1a76e261 | 3 | 900,000 | 1.20, 2.16; 9.4 | 96, 203 | 471, 628 |

At 900,000 a second the nodes used 2.15 and 2.11 CPU-seconds for 100,000 transactions, against 2.03 and 1.96: 6 to 8% more. The one lower step had a p99 of 13.7 ms at 900,000.

The second flush of [the disk log's mark](bugs/h8-bad-bit-passes-for-a-torn-tail.md) has not been timed by itself. Each bug's file has its cost in availability.
