# Requests on their way to the loop filled the heap

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** Frames of 21,000 confirmations on 240 connections ended a majority. So did waiting reads of the change log whose prefixes had 30,000 empty strings. A review found the same for frames of renewals.
- **Cause:** Confirmations and renewals go to the loop as they arrive, and nothing bounded them. Other requests were charged at their encoded size, a twentieth of what they took.
- **Fix:** A session has one confirmation on its way, and a later one takes its place. Lists are checked against their limits before they are decoded, and a request is charged as it is decoded. A session that has more on its way than the pool has free leaves the rest encoded. A renewal may overdraw the pool by half, and then gets `overloaded`.
- **Test:** `AmplifiersTest.aFrameOfConfirmationsCostsAsMuchAsItsLast`, `renewalsGoOutOfTurnOnlyWhileThereIsRoom` and `waitingReadsOfTheChangeLogArePaidForAsTheyAreDecoded`.
- **Cost:** About 35,000 renewals of one connection can wait for the loop. The Java client sends any further ones again.
