# A cut-off old primary takes writes

**Open.** **Found by** an independent test of the standby.

**How it shows.** The standby is promoted by force while the old primary is only cut off or paused. Clients that reach only the old site have their writes acknowledged until a link fences it. Those commits are only in `standby export`.

**Cause.** A primary doubts its role [only after a reset](a-restarted-old-site-took-writes.md). Without one, it cannot tell a standby that has taken over from one that is down.

**What should do.** A primary could serve only under a lease that the link renews, which a forced promotion waits out. But then the loss of the standby or the link stops the primary, unless a third site decides. Neither has been built.

Nothing weaker can work. Take a second run, in which the standby and every link are destroyed at the moment of the cut. The primary sees the same in both, so it either stops in both or serves in both. With a lease, a cluster would thus be less available with a standby than without one, and each restart of a link could stop logins. That trade is the owner's to make.
A site could notice its own pause, and then wait as after a reset. That leaves the cut, and stops a primary after any stall while its link is down.

**Test.** `ReplacedPrimaryTest.oneThatWasOnlyCutOffTakesNoWrites`, which is expected to fail.
