# A watch that had to move ended as `too_large`

- **Found by** an independent test of the clients and watches.
- **How it showed.** A node's restart ended 176 of a client's 1,200 watches.
- **Cause.** They moved to a connection that had its limit of watches, and that refusal is final.
- **Fix.** A watch that has started takes it as a reason to try another node.
- **Cost.** None.
- **Test.** `PassingErrorsTest.aWatchThatMovesToAFullConnectionGoesOnElsewhere`
