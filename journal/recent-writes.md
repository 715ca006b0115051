# Recent disk writes on a tape

## The problem

The loop of every node keeps each published disk write until the table store has it. It put each into a tree off the heap, and took it out again half a second later. That was 28% of the lock manager's loop in a load, and 14% with single puts, nearly all of it while the workers were stopped.

The filter of absent keys was the other wall of a load. It used a key's own hash, which has 29 bits. So with two million rows one absent key in 250 passed, and most calls of 250 rows ran twice. And it was on the heap, so it ended at ten million keys, and after that every new row cost a read of the disk.

## The design

- **The writes lie on a tape**, in the order of their coming. Each links to the one before it with a like hash, and a link that leads before the tape's start is void. Forgetting is then one assignment. A write unlinks its row's last one, or a busy row would make its bucket long.
- **Only scans need a tree, and only of keys.** A table's keys stop going there once it has taken a sixteenth of the room with no scan. The next scan waits like a miss while the loop puts them in, 500 at a time. No key goes in twice, so this is never more work than before.
- **A publish loads ahead.** It touches the bucket, the filter's word and the cache's entry of many rows of one commit together.
- **The filters are off the heap**, and may take half of the row cache's room. Their hash has 61 bits. They stay sparse while there is room, since a table that has grown has several, and each lets some keys through.

## What it gains

These are µs of the lock manager's threads for a row, on three nodes. The changes were timed only together, and with [the second column family](writing-once.md).

| | The loop | The workers |
| --- | --- | --- |
| A load, on 44efec17 | 6.2, 5.8, 6.3 | 5.0, 4.7, 4.9 |
| With the tape | 4.4, 4.4 | 4.0, 3.9 |

In a profile of a load, adding and forgetting recent writes went from 28% of the loop to 6%, and loading ahead takes 10%. A load of more than ten million rows was not run.

## Options that were not built

These were judged on paper.

| Option | Why not |
| --- | --- |
| A few trees, each dropped whole | It spares only the removal, and every read asks each tree |
| An open hash table of positions | A slot that has expired is not empty, so a search for an absent key would not know where to end |
| A scan sorts the keys itself | A sweep of expired rows would hold its worker, and so the loop, for tens of milliseconds during a load |
