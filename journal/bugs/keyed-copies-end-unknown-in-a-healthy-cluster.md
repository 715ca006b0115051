# Copies of keyed calls ended as unknown in a healthy cluster

**Not reproduced.**

**Found by** [a rerun](../whole-check-0.6.md) of an independent test of keyed requests, on a crowded machine.

**How it showed.** Three clients each sent the same 50,000 keyed writes at once. In one run of three, 8,563 got `unknown_outcome`. That run kept no messages.

**Tried.** Three more runs on eight shared cores answered all 150,000, and applied each write once. Their slowest calls took 3.6, 1.8 and 5.2 s.

**Likely cause.** The burst outlasted its deadline of 10 s. Half of the slowest run's speed would do that.

**Seen again**, perhaps with another cause, in a [recorded check of 0.8.0](../recorded-check-0.8.md#finds-of-the-second-check) on starved cores. Two keyed writes with a condition ended as unknown before their deadlines, one after 3 s of 30.
That run kept no messages either. `KeyedCall.noRecordOrUnknown` answers so when the look-up of the record is refused, even if time is left.

**Test.** None can be expected to fail: it showed only on crowded cores, and no trigger is known.
