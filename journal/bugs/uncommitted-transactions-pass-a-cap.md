# Transactions that had yet to commit passed a table's cap together

- **How it showed.** Under `table-mib:1`, 30 open transactions each put a row of 100 KB, and all 30 committed. Mixed transactions that waited for a slow flush left 129 rows where 102 fit.
- **Cause.** Each write was checked against the table as it then stood. Private writes of others were not in it, and nothing looked again at the commit.
- **Fix.** `TableCaps` checks once, at the commit point. A commit that goes to the disk log reserves its growth for each table until it is published, whoever made it. Growth is counted in the blocks that rows really take, since their bytes alone are up to a sixteenth less.
- **Cost.** One lock for each commit under a cap, and for each disk commit. An interactive transaction now learns of the cap at its commit, and no longer at the write.
- **What is left.** The tree above the rows is estimated at 16 bytes a row for commits on their way.
- **Test.** `CapsTest.commitsOnTheirWayToTheDiskCountAgainstTheCap` and `openTransactionsDoNotPassTheCapTogether`
