# A reader of the trail repeats what a standby copied at level 7

**Open.** Seen by an independent test of the standby.

- **How it shows.** `audit --follow`, or a read after a primary's version, goes on at a site that was at feature level 7 while it copied. It gets those entries again.
- **Cause.** They have no `origin`, since a node of 0.8.0 would show that mark as an entry. So nothing says which the reader has had.
- **Considered.** Leaving out all copies without an origin would hide those that the reader has not had. A refusal would end a follower at the switch. Comparing times would trust two sites' clocks. Nothing was built.
- **Test.** `StandbysTrailTest.aReaderRepeatsNothingThatWasCopiedAtLevel7`, which is expected to fail.
