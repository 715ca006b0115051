# A deposed lock manager could send a later schema before an earlier answer

- **Found by** a review of the fix for [overtaken answers](s9-an-answer-is-overtaken-by-a-rename.md).
- **How it showed.** Only in a unit test. A worker stands still while its node commits an answer, loses the lead and applies a rename. It then serves a read before it looks at its tasks, and the earlier answer follows the new schema.
- **Cause.** A follower answers a read at once, and sends its schema first.
- **Fix.** A read that would bring a new schema runs again after the worker has reached the change of role among its tasks (`Worker.isBehindView`).
- **Test.** `SchemaOrderTest.norDoesThatOfAReadWhichTheNodeAnswersOnceItHasLostTheLead`.
- **Cost.** Such a read runs twice.
