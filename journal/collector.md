# The garbage collector

Rows and the memory log are off the heap, so a node's heap holds only work in flight: much garbage and little that lives.
The first guess was ZGC, because the target is a p99 of 2 ms and its pauses are far below that. The guess was wrong: the
lock manager's loop thread was busy all the time flat out, so whatever slows that one thread sets the peak.

All at ef347c7, nine nodes on 32 cores, a 512 MB heap, chosen with `--jvm-flag`. `bench measure peak --seconds 8` and
`bench measure wave --seconds 12`, one run for each row. The last column is how long the virtual machine's CPUs waited for
their host during the pair; the latencies follow it more than they follow the collector, and decide nothing.

| Nodes | Driver | Flat out, tx/s | CPU-s for 100,000 | Most resident, MB | p99 / p99.9 at 60,000, ms | Waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| ZGC | ZGC | 171,000 | 4.43 | 1,644 | 7.7 / 14.6 | 42 |
| ZGC | Parallel | 171,000 | 4.08 | 1,584 | 9.2 / 14.9 | 290 |
| Parallel, huge pages, 256 MB young | ZGC | 212,000 | 3.24 | 1,397 | 5.0 / 7.8 | 7 |
| Parallel, huge pages, 256 MB young | Parallel | 217,000 | 3.22 | 1,372 | 8.4 / 16.1 | 79 |
| Parallel, huge pages, 64 MB young | Parallel | 204,000 | 3.45 | 1,304 | 11.4 / 16.6 | 241 |
| G1, huge pages, 3 ms goal | ZGC | 241,000 | 3.10 | 1,666 | 12.7 / 18.8 | 100 |

The two changes were not separated. ZGC's heap is shared memory, which the usual `madvise` setting does not put in huge
pages, so its loss is some mix of load barriers and TLB misses.

Nodes use the parallel collector (604a2ac; its parent still has ZGC). It was a quarter faster than ZGC in both runs, and
leaves 250 MB more of the 2 GB than either of the others. G1's one run was faster still, and one run on that host cannot
tell 12% from noise; it is the first thing to try again. The price is that a full collection stops a node. Its length was
not measured.

The driver keeps ZGC. With the parallel collector its threads used a fifth less CPU, but the longest gap flat out went
from 8 or 9 ms to 23 to 27 ms in all three runs, and a driver's pause is charged to the store.
