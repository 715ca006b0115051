# A delayed will went by old permissions

A device with a will delay of 5 s lost its connection to Artemis. Its will's topic was denied a second later, and the will was published all the same.

**Cause.** A login stops following its user when its connection ends.

**Fix.** A check for a login that has ended reads the user's rights again. That costs a delayed will one read, for which it waits up to a second. In an outage the last rights stand.

**Test.** `FleetRulesTest.aDelayedWillNeedsItsPermissionWhenItIsDue`.
