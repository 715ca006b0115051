# Two recovered folders could found one cluster

- **Found by** a review.
- **How it showed.** It was not run on real processes. After a fork, two survivors that end at the same index would pass for copies of one backup, with different rows.
- **Cause.** Nothing enforced that a survivor is started alone.
- **Fix.** A folder that `recover` has marked refuses to start with other seats in its list.
- **Test.** `FailingDisksTest.aRecoveredFolderFoundsNoClusterWithOthers`
- **On real processes**, with the fix, two recovered folders that listed each other both exited, and one then started alone with its row. They had not forked, which the refusal does not depend on.
- **Cost.** Nothing.
