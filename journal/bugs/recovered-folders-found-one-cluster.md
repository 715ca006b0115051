# Two recovered folders could found one cluster

- **Found by** a review.
- **How it showed.** It was not run on real processes. After a fork, two survivors that end at the same index would pass for copies of one backup, with different rows.
- **Cause.** Nothing enforced that a survivor is started alone.
- **Fix.** A folder that `recover` has marked refuses to start with other seats in its list.
- **Test.** `FailingDisksTest.aRecoveredFolderFoundsNoClusterWithOthers`
- **Cost.** Nothing.
