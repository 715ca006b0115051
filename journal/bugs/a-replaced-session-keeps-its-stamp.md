# After a crash near the end of a batch of IDs, a replaced session kept its stamp

**Fixed.** Found by a review.

**How it showed.** Artemis crashed within 2^24 IDs of a batch's end, and then ran without the plugin. A session that another user began meanwhile went to the former owner.

**Cause.** The record of the run's end was a guess, 2^24 IDs ahead, and so lay within the next run.

**Fix.** The record is the batch's end itself, where Artemis goes on after a crash.

**Cost.** The plugin reads one more private field of Artemis.

**Test.** `SessionOwnersTest.aStampDoesNotPassToASessionThatReplacedItsOwn`.
