# What the fixes of 0.5.0 cost

Nine nodes and the driver shared an idle machine of 32 cores, and the two commits ran alternately. The command was `./twinlog bench measure peak --seconds 20 --warmup-seconds 25`.

| commit | the wave flat out, thousands a second | median |
| --- | --- | --- |
| ee06ee18 | 942, 921, 1,104, 928 | 935 |
| fc227cdc | 859, 958, 886, 888 | 887 |

That is 5% less. An earlier search for the highest rate with p99 within 10 ms was less steady: 529, 929 and 717, against 947 and 894 for ee06ee18.

The guards of the heap and the smaller window of the log came after fc227cdc, and have not been timed. Nor has the second flush of [the disk log's mark](bugs/h8-bad-bit-passes-for-a-torn-tail.md).
Each bug's file has its cost in availability.
