# A refusal was missing from the trail if its node ended

**Fixed.** **Found by** a review of the audit trail.

**How it showed.** A refusal waited in memory for a moment, or for as long as nothing could commit on disk. A kill then lost it.

**Fix.** It waits in the data folder [as an order does](an-order-ends-with-its-node.md), and its caller is told only once it is there. The fear that strangers could then make a node write was groundless, since only refusals within their ration are kept, and each of those is a commit anyway.

**Cost.** Such a refusal is answered two flushes later, or after a second if the disk hangs. Other calls of its connection do not wait.

**Test.** `KeptRefusalsTest`, and `AuditTrailTest` for the wait.

Other notes can [still end with their node](a-note-ends-with-its-node.md).
