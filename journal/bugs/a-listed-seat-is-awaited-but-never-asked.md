# A listed seat was awaited, but never asked

**Found by** `OldMachinesTest.anEraOfFormerSeatsGivesWayToThePresentOnes`, with seed 8, which is also its test.

**How it showed.** n1 and n2 had been replaced by n4 and n5, and ran again on folders from before that. The present seats restarted, and waited for n1 and n2, which they still listed. The status said that bringing those back would end the wait, though they were running.

**Cause.** A node sent beacons only to the seats of its roster, and to nodes whose roster named it. n1 and n4 were in neither of each other's.

**Fix.** While its disk waits, a node also asks the seats that only its settings name, and those answer.

**Cost.** A few beacons to former addresses during a wait. A seat that only *another* node lists has no known address and is not asked. `seats lost` ends that wait.
