# `audit` misreported a dropped table, missed a restore and failed beside a replica

- **Found by** an independent test of rights and tenants.
- **How it showed.** A dropped table's commit showed `0 put`. `--table` missed `restore --table`, and showed a credential of the same name. With a replica among the addresses, some runs failed.
- **Cause.** A drop erases the rows that the counts come from. Targets were matched as text, whatever the action, and a restore writes to a draft. The command asked one node what it was, and read from another.
- **Fix.** Such a table is marked `dropped`. Only actions on tables are matched, drafts too. The command reads first, and goes to the lock manager if a replica has answered.
- **Cost.** None. A page takes one call less.
- **Test.** `AuditTrailTest.aDroppedTablesCommitSaysThatItsCountsAreGone` and `aTablesEntriesHaveItsDraftsAndNoNamesake`, `StrangerNodeTest.theTrailIsReadWhicheverNodeAnswersFirst`.
