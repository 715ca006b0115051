# A refused keyed change ran when it was repeated

- **Found by** an independent test of rights and tenants.
- **How it showed.** A keyed `DELETE` of a missing user got 409. Once the user had been added, a late copy deleted it.
- **Cause.** `KeyedWork` took every error that arose in its own process for an unreadable request, and freed the key. The operations on users raise theirs there, from what they have read.
- **Fix.** Only `bad_request` frees the key. Any other is remembered as the cluster's own would be.
- **Cost.** None.
- **Test.** `KeyedCallTest.workThatRefusedWhatItFoundDoesNotRunAgain`.
