# A disk commit's answer showed a column that was added after it

- **Found by** an independent test of the core.
- **How it showed.** A row in an answer had, with its default, a column that was added at a later version.
- **Cause.** The loop's answers get the schema at the end of their entry of the memory log, and the addition was published in the same entry. A rename or a drop could not be, since it waits for the commit's locks and then for its entry.
- **Fix.** The open entry is proposed before a change of the schema is published, if answers wait for it (`Sequencer.proposeIfAnswering`).
- **Test.** `ChangeTableTest.aDiskCommitsAnswerLacksAColumnThatWasAddedJustAfterIt`.
- **Cost.** At most one more entry for each change of the schema.
- **See also.** [Other answers beside an addition](s9-a-column-is-added-during-a-call.md).
