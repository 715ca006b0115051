# Identities of tables and histories

## The problem

A row travels as values by slot, with its table's id. Until 0.6.0 a client worked out the names from two counters, the schema's revision and its next id, and from the order of the messages on a connection.
Release 0.5.0 mended a dozen ways in which that went wrong, and left four open:

| Bug | What the client had to guess |
| --- | --- |
| [Late names that no node gives](bugs/s9-late-names-that-no-node-gives.md) | Whether a table had changed since a lost answer's version |
| [Epochs after secret snapshots](bugs/epochs-after-secret-snapshots.md) | Whether a lower revision meant a node that was behind, or disks that had gone back |
| [Two histories share table ids](bugs/two-histories-share-table-ids.md) | Whether the same id meant the same table |
| [A resumed watch misses a drop](bugs/a-resumed-watch-misses-a-drop.md) | Whether the same name meant the same table |

Each earlier fix made a counter jump further, or made the guess more wary. No jump is far enough, since a history that starts from a snapshot cannot know how far the lost one counted. And the wary guess refused rows of tables that had never changed, which failed seed 91000001261.

## The design

From feature level 5, and protocol version 5, a schema carries `Identities`.

| Part | What it is | Who uses it |
| --- | --- | --- |
| The history | The epoch's number and a random id. Every reset begins one, since no node can tell a power cut from a snapshot. The id is `Epoch.fingerprint`, which every node already had | `Catalog` compares revisions only within one history. A `Check` step covers it. A watch that finds another history under its epoch reports a reset |
| `madeIn` | The random id of the history that made a table. With the table's id it is unique | Cursors (`Scan.Origin`, `$of`), watches (`WatchTarget`) and mirrors |
| A table's `revision` | The version at which its columns last changed, or it lost an index | Every answer that is not stale. The table that came with it is right if its revision is not above the answer's version |
| `nameFreedAt` | The version at which the last table of its name was dropped | A watch that resumes from a bare version |

An edit cannot know its own version, so each log stamps it when it applies the edit (`SchemaChange.applyAt`). Whether it does depends on the entry and the schema, never on the level that the node has heard of.

The lock manager sends a late answer's former tables ahead of it (`Reply.AnswerTables`), if they have changed and it knows them. Otherwise the client asks the nodes as before. If none tells, the row is unreadable. It is never read by a guess.

A client moves to another history when a node shows one with a higher epoch, or when an answer that is not stale comes from one. A mirror's rows follow the schema of their own history.

## Options

| Option | Why not |
| --- | --- |
| A stamp for each table in each result | It would add bytes to every answer and to every outcome in the memory log, for an event that is rare. An answer has a version already, so a revision that is a version says the same at no cost |
| A hash of the definition as the revision | It needs no storage, but only helps if the outcome holds it, which is the option above |
| Random table ids | Every write would take four or five bytes for its id, not one, and nodes rely on the order of ids |
| The identity inside `Table`, in the hidden index that carries changed columns | Clients of 0.5.0 would pass over it, so nodes would need no second form of the schema. But that index holds the whole definition again in base64, so every table would take 2.3 times its room under the schema's limit |
| The version of a table's creation, in place of `nameFreedAt` | A watch from before a table's first creation works in 0.5.0, and would have ended as `dropped` |
| One version for the last drop of any table | The same false `dropped`, whenever another table had gone |
| A resume token for watches | `after=VERSION` is a fixed part of the HTTP interface, and has to be right by itself |
| Definitions with every late answer | [Rejected in 0.5.0](bugs/s9-a-lost-answer-is-unreadable.md), since a failover could queue one for each call in flight. Revisions remove that for tables that have not changed, and a congested session is sent none |
| Take a stale node's rows under later names if its schema is an ancestor of the client's | A cluster that has gone back to a snapshot has an ancestor too. Only the history tells them apart |

None of these was built. They were judged from the formats.

## Costs

- A call costs no more bytes, but for eight in a `Check` whose results are short enough to travel unhashed. A node computes the fingerprint twice for a client of 0.5.0, and for a check that fails.
- A schema grows by about 15 bytes for each table, and on nodes by at most 256 tombstones of about 8 bytes. The table store writes these anew at each change of the schema.
- Each node keeps two feeds of schema edits, of up to 256 KiB each, while it serves protocol version 4. After a reset each session is sent one small edit.
- A stale read from a node that has missed a reset has that node's names, and not the client's later ones.
- If a table did change and no node remembers how it was, a late row now throws even after a harmless change such as an addition. It used to get the later columns.

## What stays, and why

- Ids and revisions still skip after a power cut and in an era, because clients of 0.5.0 go by them.
- `LateNameGuard` is the old guess. It runs only until the schema has first been changed at level 5, which gives every table a revision. Both can go with protocol version 4.
- `MovedNames` is no guess. It compares two known schemas of one history.

## Limits

- A table that was made below level 5 has no `madeIn`, and a drop below level 5 leaves no tombstone.
- After 256 drops [below level 6](bugs/a-forgotten-drop-is-assumed.md), a new table takes the oldest tombstone's version for `nameFreedAt`. A watch from before that [gets a gap](bugs/a-watch-from-before-the-migration.md). Version `0.0` is exempt.
- A bare version names no history. If every disk goes back in secret and an epoch is used again, a new watch cannot tell. Nor does the client attach to a lock manager whose registration is lower than one that it has seen, since that may be a [stray founder](bugs/h10-folder-from-before-the-cluster-grew.md).
