# A repeated keyed renewal said that an ended lease lasts

**Found by** an independent test of the clients.

**How it showed.** The repeat got 200 after the lease had ended and its row had another holder.

**Cause.** A renewal's answer was kept like any other, although it speaks of the time after the request was sent.

**Fix.** A renewal ignores its key. It is safe to repeat anyway.

**Test.** `HttpFeaturesTest.aRenewalIsNeverAnsweredFromItsKey`.

**Cost.** None.
