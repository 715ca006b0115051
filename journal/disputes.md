# Disputes: what happens when no majority can be trusted

> **Overturned in part.** It turned down a comparison after every copy. [Routine comparisons](routine-comparisons.md) now make one.

## The problem

[Finding divergence](divergence.md) let a majority of the seats decide, and let everybody go on serving if there was none. Both halves gave wrong answers.

- A [copy of a wrong disk](bugs/a-copy-gives-a-wrong-row-a-majority.md) voted with its source, and the right seat was rebuilt.
- Two seats that were known to differ both served their rows, for as long as the third was away.
- Two seats that were wrong in different tables [kept their disks](bugs/two-verdicts-end-the-cluster.md), and served from them. `backup` could read from either.

The rule now is that nothing in doubt is dropped or served.

## Who is a witness

`Vote` counts seats that agree and have one origin as one witness. A side wins with two witnesses or more, if they are a majority of all witnesses, and each absent seat is taken for one.

A disk's origin is [the id of its table store](bugs/copies-from-before-level-5.md), until a clean `verify` stores its seat's name there. A checkpoint carries both with no new message (`Provenance`). These options were weighed on paper:

| option | why it lost |
| --- | --- |
| A copy has no vote until it is verified | After every disk has been replaced once, nobody has a vote, although the sources may have differed |
| A sum stored with each row | It would decide without a vote, but it is a new format for every row, and old rows lack it |
| A `verify` after every copy | It reads every disk in full, just when the cluster is short of one |

Memory tables are copied at every restart, and from several seats at once, so a label would soon be the same everywhere. But a copy works out its checksum from the rows that it got.
So it becomes a witness once a majority of the seats, not counting itself, has the same checksum. It asks them at its first marks (`Origins`).

## Where a dispute is kept

A full comparison ends by recording `Disputes`: for each table, either a tie, or the nodes that are right. Only then does it report, and send verdicts.

The record is in the disk log, so it outlasts restarts and resets. The lock manager repeats it in a hidden memory row, since replicas have no disk log, and a copy must know of it before its first read.
A flag in the schema would have reached both logs by itself, but clients of 0.5.0 read the schema. A field of the marks would have left a new copy unaware for up to five seconds.

`Doubts` turns the record into a `Quarantine`, which the workspace checks for each row. A seat also gives no withheld row to a replica or to the lock manager, and every node empties its cache of disk rows when the record changes.
A running checksum names no table, so a node whose checksum is contested withholds all tables of that kind until a full comparison has named them.

## How it ends

A node that the record does not list asks the lock manager for another comparison (`Appeals`). That one rule covers a witness that returns, a node that has been rebuilt, and one that waits for its turn.
Rebuilding in turn [lost earlier](bugs/two-verdicts-end-the-cluster.md), because the first could copy from the second. Now a wrong disk lends no checkpoint, and a rebuilt node stays in quarantine until it is compared.

`verify --trust` only fills the list of right nodes. The rest is the same as after a vote.

## Limits

- A tie stops a table that two of three seats may hold correctly. That happens if one of two independent disks goes wrong before any clean `verify` has followed a copy of the other.
- A client is not told that it has read a wrong row. Only watches and mirrors [get a gap](bugs/a-mirror-keeps-a-wrong-row.md).
- If no seat is right in every table, the tables that the lock manager withholds take no writes.
