# Changing a table online

> **Overturned in part.** A client no longer works out a row's names from the order of messages: [tables and histories have identities](identities.md).

A table's definition could not change, so an application's second release needed a new table and a copy.

## No row is rewritten

A row is its columns one after another, with no names. So a column keeps its place for good. An added one goes at the end, and an older row just ends early. A dropped one
stays under a hidden name and is written as null from then on. The other way, a version number in each row, costs every row a byte and every read a look-up, used or not.

Completing a short row costs one null check in a step on a table that has never changed. The lookahead reads raw rows, so it does not follow a key through an added column.

An add locks the catalog and nothing else, since a transaction under way means the same after it. At first a drop and a rename locked no more, because whatever is written
is still a valid row. Two of thirty seeds showed the flaw: a disk transaction that used a column got a later version than that column's drop. They now lock the table.
Since 0.6.0 [so does an add](bugs/s9-a-column-is-added-during-a-call.md).

## What a client of 0.3.0 sees

| option | verdict |
| --- | --- |
| Show it the new columns, and complete rows on the node | The rows that its mirrors already hold are short, and printing one throws |
| A second form of the schema for each protocol version | Two sets of shared frames, and a client that connected during an upgrade would not see its own change |
| Show it the table as created, and carry the rest where it does not look | Chosen |

The rest travels as a failed index with the id 0. That is ugly, and it is the only field that the old client reads and ignores. In return the logs, copies, backups and
the schema's feed did not change at all. The price is that such a client cannot read an added column.

## Which names a row has

The client first looked up a row's table by id whenever a column was read, and so got the newest names. After `drop count, rename cents to count`, a row that a program still held gave its cents
for `count`, and a transaction of one read returned a value that was never true at its version. An answer now keeps the schema that its connection had when it came, or the caller's own if that is newer.
An answer that was lost and asked for again may be older than both. If a name has passed between its columns meanwhile, reading the row throws. The alternative was a revision in every recorded outcome.
