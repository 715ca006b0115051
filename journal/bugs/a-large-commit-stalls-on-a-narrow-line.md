# A large commit stalls on a narrow line

**Open**, for a link at the primary's site. **Found by** a review, and shown on real nodes behind a relay of 200 kB a second.

**How it shows.** After a commit of 3 MB the link says that it waits, and the standby has nothing more 130 s later.

**Cause.** A link that reads across the line gave each page one call's timeout. A link that writes across it has its pings queued behind the request, and a client gives up a connection after 3 s of silence.

**What is fixed.** Each failure in a row doubles the link's timeout for pages and steps. Reading across the same line, the commit arrived after 30 s. So a link at the standby's site gets it through.

**What should do.** A client could count its socket's progress with a large request as a sign of life. It has not been tried.

**Test.** None. The simulator's sockets deliver whole messages, and so show neither half.
