# A copied folder shared its follower's id

- **Found by** an independent test of the backups.
- **How it showed.** A second backup began as a copy, under the same path in another container. It got a gap at the drop of an index.
- **Cause.** The id came from the path and the content of `.lock`.
- **Fix.** The time at which that file was made counts too.
- **Cost.** Where a file system has no such time, each start gives a new id. The old one holds dropped changes until the retention has passed.
- **Test.** `RestorePlanTest.aCopyOfTheLockUnderTheSamePathIsAnotherFollower`
