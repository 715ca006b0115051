# Refused keyed requests piled up while the disks were full

- **Found by:** a review.
- **How it showed:** Each keyed request that is no program, such as a change of the schema, kept its body on the heap for five minutes after its refusal. No pool counted that.
- **Cause:** The call that takes the key outlasts its caller's deadline, so that it can free the key again. It was retried all that time, and held the work.
- **Fix:** Once the caller has given up, the call is not sent again, and the work is dropped.
- **Test:** `KeyedLimitsTest.workThatWasRefusedForWantOfDisksIsNotKept`.
- **Cost:** None.
