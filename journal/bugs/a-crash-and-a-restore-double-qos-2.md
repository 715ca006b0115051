# On Artemis, a crash and a restore doubled a message of QoS 2

**How it showed.** A broker died while a device had a message unreleased. The cluster was then restored. The device came back to that broker and repeated the message, which was delivered again. Without the restore it arrived once.

**Cause.** After a restore the plugin [distrusts Artemis's open numbers](a-restore-revives-an-open-number.md), and went by a copy of the receipts that it wrote when a connection closed. A crash closes nothing.

**Fix.** The digest is written in the message's own transaction, beside its number in Artemis's cache of them (`LocalReceipts`). So the journal has both or neither, and both end with the session.
The copy at the close, its sweep and the note of each session's first connection since a restore are gone.

**Cost.** Two more records in the journal for each message of QoS 2 of a lasting session, in transactions that are flushed anyway. Their time was not measured. The cache is a ring of 65,535, so it now spans half as many messages.
A second cache would have taken 256 KiB more for each session.

**Tests.** `MovingDevicesTest.soDoesOneWhoseBrokerCrashedBeforeTheRestore` failed without the fix. `andOneWhoseBrokerCrashedAfterIt`, `aNewMessageIsNoRepeatOfOneFromBeforeACrashAndARestore` and `theJournalKeepsNoDigestsOfEarlierMessages` guard it.
