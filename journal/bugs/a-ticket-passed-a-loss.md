# A ticket passed a loss that had yet to be acted on

**Found by** an independent test of the [stamps](../row-stamps.md), with a real Aedes.

**How it showed.** An agent missed a switch, while a user was disabled and enabled again at the old site. The agent came back, and died a moment later. That user's device stayed for good. A paused agent that heard late of an undone loss did the same with no switch.

**Cause.** A ticket took the version that the watch on the users had reached, although the reads that judge a loss or a gap were still open. A ticket from those 100 to 160 ms said that nothing had been lost. The log had nothing after it, so the stamp was never compared.

**Fix.** A ticket takes the last version at which no such read was open, as its stamp does. The version is read before the grant, so that a revocation between the two cannot leave a good ticket.
The first try froze all tickets once a user was disabled, which `UndoneChangesTest` showed. The end of a user's last login cancelled the read that a loss waited for, so its hold stayed. That had also kept new stamps from being proven. Such a read is no longer cancelled.

**Cost.** A ticket that is issued while a loss is being judged is older, so its resumption reads more of the log.

**Test.** `LoginsTest.aTicketDoesNotPassALossThatHasYetToBeActedOn`. A gap takes the same hold as that test's loss.
