# The whole check of 0.6.0

[The recorded check](recorded-check-0.6.md) and the [real power cuts](power-cuts.md) have entries of their own.

## Seeds

53,430 new seeds ran on 0c743ac8. One failed, for a [real bug](bugs/seats-lost-empties-a-majority-that-is-up.md). With the fix applied to that commit, the seed passes.

| later commit | new seeds | failed |
| --- | --- | --- |
| cfc82b9d | 9,717 | None |
| 0f6ed912 | 7,768 | One, for [another real bug](bugs/older-copies-overrule-a-restored-disk.md). Its fix has a scripted test; the seed was not replayed |
| About 5fd12f1e, with that fix | 9,909 | None |
| 1be3f094 | 11,595 | One, for [a bug that is open](bugs/a-keyed-repeat-fails-as-used.md) |

So 50,000 seeds have not run on the final code, which is 1be3f094.

## The scripts that reproduce earlier bugs

133 ran on real processes, on 2f779df6 and a crowded machine. 126 passed as they are. Those of the brokers and of overload ran apart from these.

| script | why it failed | then |
| --- | --- | --- |
| A1, H3 and three of H4 | They restart a bare majority, which now waits by default | A1 passed with the flags that trust disks. The others passed as copies that allow for the wait |
| H10, one machine from before the cluster grew | It breaks an assumption of the guarantees | It cannot pass |
| K6, 150,000 copies of keyed calls at once | 8,563 got `unknown_outcome`. They probably met their deadline of 10 s, but the run kept no messages | Two more runs passed, with a slowest call of 5.1 and 5.5 s. On 0.5.0, in turn with those, it took 10.1 and 8.8 s |

73 that the last changes touch ran again on 22697568, and all passed. They include those that fill the heap, which is now smaller.

## Every fault scenario

**`twinlog faults all --tls` fails on 1be3f094.** It had nine nodes, two million devices, 60,000 transactions a second and [every recorder](recorded-check-0.6.md#at-full-size). For lack of time, two runs covered only 40 of the 58 scenarios. 33 passed.

The other seven each had one to eight calls that missed the wave's deadline of 30 s: `power-loss-some-return`, `power-loss-declared`, `power-loss-twice`, `restart-all`, `reboot-all`, `restored-everywhere` and `rejecting-firewall`. That is 32 calls of 119 million. No answer was wrong.

Most of the errors that were shown say that 64 to 224 transactions already waited for one lock. A disk row takes one commit for each round of the disk log, and an outage leaves the busiest user's row a backlog. It probably drains too slowly while two million devices come back, on a machine that is also warming up to nine new JVMs.
The cure would be to let one flush hold several commits of a row. The scenarios were not repeated without TLS and the recorders, or on 0.5.0, so it is not known whether this is a regression. Work of idle priority shared the machine until the first of those failures.

Other runs were on crowded cores:

| commit | run | result |
| --- | --- | --- |
| 0c743ac8 | Full size, on eight cores | The wave never caught up, so no scenario began |
| cfc82b9d | Nine nodes at 3,000 a second, on eight cores | Calls timed out in seven of its first ten scenarios, up to 13,123 in one, and it was stopped |
| cfc82b9d | Five nodes at 1,000 a second | 45 of 50 passed, with no wrong answer. Calls failed in `restored-everywhere` and `rejecting-firewall`, a lease fell in doubt in `detour`, and `clock-jumps` lacked its library. In `all-narrow`, links of 1 Mbit/s kept no leader for three minutes |
| Near 018daf53 | Five nodes at 20,000 a second | `detour` and `all-narrow` passed. `clock-jumps` was cut off |
| 1be3f094 | Full size, beside a second such cluster | 182 calls failed in `kill-lock-manager`. Five more passed, and it was stopped |
