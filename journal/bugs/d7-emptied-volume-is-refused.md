# An emptied folder that kept `lost+found` was then refused

- **Found by** a review.
- **How it showed.** In a unit test, the probe of the failed store took that folder for a sound one.
- **Cause.** The probe and the start had different ideas of an empty folder, so [that fix](d7-emptied-folder-is-refused.md) missed the root of a volume.
- **Fix.** Both use `DataFolder.contents`.
- **Test.** `ReopeningTest.aVolumeThatWasEmptiedButForItsOwnFolderIsTakenAtTheNextStart`
- **Cost.** None.
