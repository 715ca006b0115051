# In a storm, closes held the threads that a publish needs

**How it showed.** 12,000 devices come to two new brokers, and try again after 5 s with no answer. When the brokers were short of CPU, a connected device's publish waited for up to 5 s.
It had been seen once. On four cores of a busy machine it passed 2 s in three of five runs.

**Cause.** After 5 s thousands of devices close at once. For each, the plugin failed Artemis's connection on a thread of the broker's pool, with no pacing. That call waits for the socket's own thread, which had the whole crowd to read.

**Fix.** A connection whose CONNECT never reached Artemis needs no thread of the pool. For the others the plugin only ends the session, and leaves the socket to Artemis.

| alternating runs on those four cores | all are in after, s | longest publish, s |
| --- | --- | --- |
| Before | 22, 27, 19 | 2.2, 1.3, 2.5 |
| After (2f779df6, which also [made a connection cheaper](../artemis-reconnects.md)) | 20, 16, 17 | 1.0, 0.6, 0.6 |

**Cost.** None was seen. The count of devices still stands still for 2 to 4 s when the first wave gives up, where it stood for 5 to 12.

**Test.** `FleetRulesTest.aCloseHoldsNoThreadOfThePoolWhileItsSocketsThreadIsBusy`.
