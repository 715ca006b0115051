# The baseline

The baseline is **a7a4e8c**, the first commit that has `twinlog bench measure`. Later commits are timed against it with
the same commands. Each commit runs its own driver, so a gain in the driver or the client counts too.

Nine nodes and the driver on one otherwise idle virtual machine with 32 AMD EPYC cores; two million devices; one run each.

| Command: `./twinlog bench measure …` | Result |
| --- | --- |
| `wave --seconds 300` | 59,988 tx/s; p50 1.19, p99 3.80, p99.9 7.29 ms; longest gap 7 ms; 0 failed, 0 wrong; 1,645 MB at most in a node; 13.2 CPU-s for 100,000 |
| `find-max --seconds 5` | 105,065 tx/s at p99 9.1 ms |
| `peak --seconds 8` | 187,679 tx/s |
| `cpu --seconds 8` | 317,999 claims a second; 2.57 CPU-s for 100,000 |

An earlier try, on a machine with a load average of 76, gave no wrong answer and a p99 of 1.6 s. Latency figures from a
shared machine say nothing about the store.
