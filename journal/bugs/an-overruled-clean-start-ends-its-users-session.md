# An overruled clean start ended its own user's session

**Found by** a review of [the fix for strangers](another-user-gets-a-devices-session.md).

**How it showed.** With the broker library and a real node, takeovers were forbidden and a device's row was missing after a reset. A second client of the same user made a clean start with its ID, and was closed when the first one's broker was back. The first device's session stayed marked.

**Cause.** The clean start was recorded while the ID seemed free, and nothing took that back.

**Fix.** Where takeovers are forbidden, a connection whose row is put back removes its broker's mark, if that is later than its admission.

**Cost.** One read of a disk row for each such connection after a reset or a long pause.

**Test.** `BrokerTest.aCleanStartThatOnlyFoundItsIdFreeEndsNoSessionOfTheConnectionThatOverrulesIt`.
