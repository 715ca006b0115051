# The whole check of 0.6.0

[The recorded check](recorded-check-0.6.md) and the [real power cuts](power-cuts.md) have entries of their own.

## Seeds

53,430 new seeds ran on 0c743ac8. One failed, for a [real bug](bugs/seats-lost-empties-a-majority-that-is-up.md). With the fix applied to that commit, the seed passes.

## The scripts that reproduce earlier bugs

133 ran on real processes, on 2f779df6 and a crowded machine. 126 passed as they are. Those of the brokers and of overload ran apart from these.

| script | why it failed | then |
| --- | --- | --- |
| A1, H3 and three of H4 | They restart a bare majority, which now waits by default | A1 passed with the flags that trust disks. The others passed as copies that allow for the wait |
| H10, one machine from before the cluster grew | It breaks an assumption of the guarantees | It cannot pass |
| K6, 150,000 copies of keyed calls at once | 8,563 got `unknown_outcome`. They probably met their deadline of 10 s, but the run kept no messages | Two more runs passed, with a slowest call of 5.1 and 5.5 s. On 0.5.0, in turn with those, it took 10.1 and 8.8 s |

## Every fault scenario

`twinlog faults all` was started on 0c743ac8, on eight cores that other work was also using. The wave never caught up with its 60,000 a second, so the run failed before its first scenario. It shows nothing about the scenarios.
