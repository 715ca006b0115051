# An empty reply stopped a copy of the memory tables

**Found by** an independent test of the core, in a recorded history of five nodes at f87fe805.

**How it showed.** While a restarted node copied the memory tables, one source fell silent and the log stood still for some seconds. After all had healed, the node said for ever that it was copying, so its seat had no vote.

**Cause.** A source that has sent all its rows, and has no new entry, sends an empty reply. If that stripe's earlier replies still waited for another stripe, the empty one was queued behind them.
A reply was only dropped when it arrived or when something was taken from it, so this one stayed, and the stripe never asked again.

**Fix.** When a reply is dropped, so is an empty one behind it.

**Test.** `StripeFetchTest`.
