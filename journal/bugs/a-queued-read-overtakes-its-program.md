# A queued read reached a node before its program

- **Found by** reading the code, and shown against scripted nodes. No release had it.
- **How it showed.** A client had a full window of stale reads on a new connection, and the node's welcome came too late for most of them. Another read then named a prepared program that had not been sent yet. A node answers that with `bad_request`, which is never retried.
- **Cause.** A connection holds its messages until the welcome. It ended each expired call while it was still going through them. That made room in the window, so a queued read was sent ahead of the remaining messages.
- **Fix.** The expired calls end after all held messages have been sent.
- **Cost.** One more list for each connection.
- **Test.** `QueuedReadsTest.noneOvertakesItsProgramAfterALateWelcome`. A first version with one expired read passed without the fix, since each failure also shrinks the window by one until it is 32.
