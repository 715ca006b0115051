# A distant watch of several tables fell behind for ever

**How it showed.** A watch of two disk tables was 150 ms from its node, and one table got 2 MB a second. The watch fell further behind with every second, while a watch of that table alone kept up on the same link.

**Cause.** It reads the change log a page at a time, and a page had 128 KiB. That allows 0.85 MB a second at that distance, whatever the link can carry.

**Fix.** From protocol version 6 a reader names the size of its page. It doubles that while pages are full and quick, halves it after a slow one, and starts again after an error or a page that found no room (`PageCredit`). Its connection allows 64 KiB for each millisecond of distance, up to 4 MiB, so near watchers keep their small pages and share their reads. A watch of one table that fills a gap from the log gains the same.

A stream of small pages under credit was the other design. It needs a place on the node for each watch, which must move with it. TCP's own window, of a few megabytes, would bound it at about the same rate.

**Cost.** A node reads and encodes up to 4 MiB at once for a distant watcher, as it already does for one large commit. The rate is bounded by that size for each round trip.

**Test.** `DistantClientsTest.aWatchOfSeveralTablesKeepsUpWithTwoMegabytesASecond`. On real processes, after 30 s of that load, the watch of two tables was 0.3 s behind, and that of one table 0.1 s.
