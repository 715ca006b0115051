# A restored table expired early, and lacked an index

- **Found by** an independent test of the backups.
- **How it showed.** A row with 58 s left came back with a few. A unique index that was being built at the point was left out in silence.
- **Cause.** The time stored in a later full backup overruled that of the point. Only ready indexes were copied.
- **Fix.** The point's time counts whenever it is known, and every index that had not failed is built.
- **Test.** `ContinuousBackupTest.aTableComesBackAsItWasWhateverCameLater`
