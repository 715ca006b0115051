# A large commit stalled on a narrow line

**Fixed.** **Found by** a review, and shown on real nodes behind a relay of 200 kB a second.

**How it showed.** After a commit of 3 MB the link said that it waits, and the standby had nothing more 130 s later.

**Cause.** A link that reads across the line gave each page one call's timeout. A link that writes across it had its pings queued behind the request, and a client gives up a connection after 3 s of silence.

**Fix.** Each failure in a row doubles the link's timeout for pages and steps. And a node sends a small reply ten times a second while a long frame arrives.
The client counts its socket's progress already, but sees none: the buffers on the way take megabytes at once. Only the receiver knows, and its sign of life also serves older clients.

**Cost.** A few bytes for each tenth of a second of such a frame.

**Test.** `NarrowLineTest`.
