# Bounding memory by what is reserved

## The problem

Ordinary writes took a node of 2,048 MiB to 2,764 and to 3,477, and in a container of 1 GiB the kernel killed it. There were five causes, and each now has a test that failed first, or for the last a trial in a real container.

| cause | fix |
| --- | --- |
| A transaction that deleted 1,000 B and put 30 tiny rows seemed to shrink the tables, so it was never refused. | Whatever the estimate says, no row is put once the store has really used a 128th more than its limit, or reserved more than the shared memory. |
| Chunks that were given back waited behind the pager's restocking. | Whoever maps a chunk first releases one that waits. |
| A write paid for one step of compaction, however large it was. A follower cannot refuse, so large rows outran it. | Over the ceiling a write pays in full. |
| The row cache gave its memory back at one step in each pass. | It compacts as soon as its budget falls. |
| The default ignored the container. | It is 2g, or seven eighths of a smaller limit but at least 1g. A setting over the limit stops the start. A Java heap larger than the node's share counts against the limit. |

## Options

Measuring each transaction's real growth was the first idea. It is not enough: a refused transaction can leave a segment split or a roster grown, and mixed commits write only later.
Refusing every put at the limit is simpler still, but full tables could then not replace a row. So the estimate still decides at the limit, and the real figures decide just above it.

## Numbers

Three nodes with default settings were filled and dropped five times with rows of 900 KB and 3 KB, filled again, and then given the tiny rows. Those were refused after 58,687 transactions. The most resident in any node was 1,831 MiB.
In a control group of 1 GiB, `--memory=2g` was refused, and the default started with 268 MiB for tables.
