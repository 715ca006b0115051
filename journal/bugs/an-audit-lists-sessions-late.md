# An audit listed a broker's sessions late

**How it showed.** It was found by reading, and shown with the broker library and a real node. Artemis uses that audit. Until a session is listed, no clean start elsewhere ends it.

| cause | fix |
| --- | --- |
| After a restore, the audit went on resting: a minute or two, or hours for a million rows | The rest ends when the broker attaches anew |
| A sample of 64 sessions decided whether all were listed, and a restored table has most of them | In a cluster with another ID, the broker counts as a holder of every ID until its audit ends |
| A broker with up to 64 sessions listed them only after it had read the whole table | It lists them first |

A signal at each attachment was tried on paper. It would start a second pass straight after the first, which clears the IDs that are being forgotten while an admission may still rely on them.

**Cost.** A resting audit wakes four times a second. A broker with few sessions makes two more calls in each audit.

**A broker that started after a restore** still had only the sample, as a review found. A row that another cluster wrote now counts for nothing in it. So until half of the sampled rows have been written again, each start makes clean starts elsewhere wait for a disk during the first audit. `aBrokerThatStartsAfterARestoreCountsAsHavingTheSessionsThatTheBackupLacks` shows it.

**Tests.** In `BrokerTest`: `aRestoreEndsTheRestBetweenAudits`, `aCleanStartDuringTheFirstAuditOfARestoredTableEndsASessionThatItLacks`, and `aCleanStartDuringTheFirstAuditEndsAnOlderSession` with no other sessions. Each failed before the fix.
