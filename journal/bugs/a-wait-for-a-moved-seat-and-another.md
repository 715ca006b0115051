# The commands that the status named did not end a wait for two seats

**Found by** an independent test of [moves without a leader](a-wait-for-a-moved-seat.md).

**How it showed.** Two of three machines died, and one's disk was started at a new address. `seats replace` timed out, since the dead seat was still awaited. `seats lost` for the dead seat then failed too.

**Cause.** An ordered address held only while its order was open.

**Fix.** Each seat keeps its ordered address for as long as it answers there. So the commands add up, and the next leader [records the address](an-unfinished-move-is-not-recorded.md).

On real processes the status named no command at all for 60 s. A node that knew the seat's last process believes a new one only once that has answered it, which it cannot at another address. The advice to run `seats replace` now goes by any beacon, believed or not.

**Test.** In `SeatOrdersTest`: `aMoveAndThenADeclarationEndTheWaitForAMovedSeatAndADeadOne`.

**Cost.** None.
