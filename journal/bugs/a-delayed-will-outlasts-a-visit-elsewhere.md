# A delayed will is published although its device has gone to another broker

**Open.** Found by an independent test of the brokers.

**How it shows.** A device loses its connection to Artemis, and within its will's delay connects to another broker. The will is published.

**Cause.** Artemis knows only of devices that return to it.

**What was tried.** The check of the will's permission asked who has the ID, and dropped the will if another broker did. The test still failed, and the reason was not found. That would also miss a device that has left again, which needs a watch of the ID while the will waits.

**Test.** The two cases "a delayed will is dropped…" in `adapters/test/scenarios.test.js`, marked `todo`.
