# Clocks and epochs

## The problem

A cluster that goes on from older data must begin above every epoch of the history that it replaces, or versions fall and fencing tokens repeat. Its disks do not know that history, so the number comes from the wall clocks.
Tests made the epoch fall with [one fast clock of two](bugs/h3-one-fast-clock-lowers-the-next-era.md), and with [clocks that went back](bugs/h3-one-slow-clock-after-a-restore.md) between two restores.

## The options

Two nodes whose clocks say t and t + d cannot tell which is right. If the first is, an era above t outranks one that right clocks begin a moment later. If the second is, an era below t + d ranks under one that they began a moment before.

| option | result |
| --- | --- |
| The faster of two clocks, as in 0.5.0 | With one clock a day ahead, the next era was a day lower |
| The slower | The same bug, with a clock that is behind |
| Keep the highest epoch in `/dev/shm` | It helps until every machine has rebooted, and stays |
| Wait if any two clocks differ | One wrong clock of nine would hold up a repair, though the middle one is then right |
| Wait unless most of those that answer are within 5 s | [Two slow clocks of five](bugs/a-minority-of-clocks-numbers-an-era.md) lowered the epoch |
| Wait unless a majority of all seats is within 5 s, or the operator names an epoch | Chosen |

Two eras with a reboot of every machine between them are more than 5 s apart, and clocks that are kept by NTP are far closer.

With `--epoch-above` and clocks that disagree, the era takes the earliest clock, if that is higher. The operator's number covers the past, and the earliest clock is not in the future unless all are.
The number alone would do for the epoch, but the other counters of an era also jump to it, and the lost history may have run those further.

The number travels where a report has the highest epoch that its machine has known, so nodes of 0.5.0 obey it too. They do not wait. A node drops it once the cluster serves, since it is then no longer true.

## What no rule can do

Restore the same files twice, on machines that remember nothing, with the same readings of the clocks, and with no node of the first run in reach. The second run has the same inputs as the first.
If the first epoch is a function of the inputs, both get the same. If it is drawn at random, both draw from one distribution, so the second is higher with a chance of at most a half.
Waiting for a person whenever these inputs occur would stop every restore, since a first restore looks the same.
Clocks that are wrong together are this case: they read as right clocks did, or will, at another time.

So something must differ, and the [guarantees](../docs/guarantees.md) assume that it is the clocks or `--epoch-above`.
