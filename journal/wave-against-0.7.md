# The wave against 0.7.0, part of the way to 0.8.0

Nine nodes of three cores with TLS and two million devices shared one quiet machine of 32 cores with the driver. Each build ran three times, in turn with 44efec17. No call failed, and no answer was wrong.

| measure | 44efec17 | new | the new build |
| --- | --- | --- | --- |
| Flat out, thousands a second | 511, 565, 594 | 424, 572, 510 | fad741e34 |
| The same | 534, 567, 557 | 617, 589, 543 | bed521822 |
| Its p99, ms | 17, 17, 16 | 22, 22, 22 | bed521822 |
| Highest rate with p99 within 10 ms, in runs of 20 s | 346, 454, 423 | 390, 365, 380 | bed521822 |
| The slowest call in three kills at 300,000 a second, ms | 1,182, 379, 340 | 501, 643, 435 | 258250106 |

**Neither main number has improved,** and both medians are worse. The targets are 800,000 a second and 300 ms.

- The first build lost a tenth flat out, since [each disk commit had become a batch of its own](disk-beat.md).
- The search's first step failed in all three new runs, and in two old ones. Spikes of 40 to 160 ms also came late in a step. They are not traced. The suspects are the heirs, which still cost 2.6 to 3.6 µs a transaction against the others' 2.0, and the core that `ThreadTuner` spares.

On bed521822, `bench measure standby --devices 100000 --seconds 15` gave a lag with a p99 of 506, 462 and 477 ms, at 20,000 commits a second.
