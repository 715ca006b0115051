# A CONNECT that was refused in an outage displaced the owner later

An independent test with real brokers found it. The newcomer got CONNACK 3, its admission committed when the nodes woke, and neither connection had the ID.

**Cause.** An unknown outcome was answered as a refusal.

**Fix.** The read of the user comes first, so in an outage no admission is sent. One that is already on its way is awaited for a minute, which is longer than devices wait.

**Test.** `RegistryTest.anArrivalWhoseAdmissionCommitsAfterAnOutageIsAdmitted`.

**Cost.** If the device gives up first, or the minute passes, its admission can still displace the owner. It did ask for the ID.
