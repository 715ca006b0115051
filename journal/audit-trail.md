# The audit trail

**The problem.** Making an administrator and dropping a table left no trace on any node. The trail had to name the credential of every disk commit, outlast failovers, be in continuous backups, and stand a flood of refusals.

## Where it is kept

These were weighed by reading the code. Only the last was built.

| option | for | against |
| --- | --- | --- |
| A log file on each node | Simple | It goes with the node, is in no backup, and is not atomic with the change |
| A row in an ordinary disk table for each commit | Watches, expiry and backups come free | A commit of one row would write two, and a third for the index of deadlines, each also to the change log and every cache. An administrator could delete it |
| Only the change log | A few bytes for a commit | It is cut after a day or 1 GiB, so any bulk load would push out the record of a new administrator |
| **The change log for every commit, and a table of the store's own for the rare administrative ones** | Each kind is paid for by its rate | Reading joins two sources |

A commit carries an `Author`: its credential, and any notes. At settlement the notes become one row under the commit's version. So they need no lock, no counter and no read, and every node makes the same row. From there on they are rows like any other, for checksums, copies and both kinds of backup.
The version is the reader's only cursor. Rows keyed by time were the first idea, but a note that waited on a follower would have landed behind a reader that follows.

The credential trails the commit's row in the change log, outside the chain. Inside it, release 0.7's `backup --follow` would have failed on the first commit. For the same reason a page for a backup has the credentials after all its records.

**Two wrong guesses.** Both came from the row that no command names.

- A resumed copy of the disk tables finds changed rows by the commands in the log, so it missed new notes, and `ResumedDiskCopyTest` failed. It now sends that table whole.
- A full backup has a checksum of each commit that it caught on its way. Leaving the trail's row out of that worked for this release, but 0.7's `backup --follow` counted it, and took the backup for another history. The row now counts by its size, as a keyed request's record does.

## What is no commit

Orders and refusals happen on any node, and `seats lost` happens when nothing can commit. So they cannot be recorded before they take effect. `AuditCourier` takes them to the lock manager in batches, which become commits with notes and no writes.

## Floods

A ring of refusals would let an anonymous flood push out the one refusal that matters. So nothing is ever pushed out, and what comes in is rationed by credential. A flood that never ends costs two entries a minute on each node, and one whenever its count has [doubled](bugs/a-note-ends-with-its-node.md).

## Left out

- **Trimming by age**, which trusts a wall clock to delete evidence. A [cut by command](bugs/the-trail-grew-for-ever.md) came later, for the root token alone.
- **Values**, since no rule can tell which are secrets.
- **Memory commits.** The wave makes a million a second, and a reset erases what they wrote.
