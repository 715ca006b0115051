# A replica that was being rebuilt copied a seat that was wrong too

**Found by** a review.

**How it showed.** `verify` outvoted a seat and a read replica. The replica heard first, copied that seat and served the copy.

**Cause.** Seats wait for the note of the disputes before they obey a verdict, so that their sources have it too. A replica could not tell whether a note would come.

**Fix.** A verdict names the position by which the disputes were noted. The replica withholds its tables at once, and begins its copy when it has come that far. A node whose running checksum is being judged gives no copy either.

**Cost.** A replica's rebuild begins a round trip later.

**Test.** `DivergenceTest.aReplicaDoesNotCopyASeatThatHasYetToHearItsOwnVerdict`
