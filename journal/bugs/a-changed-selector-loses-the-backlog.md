# A subscriber that had changed its selector lost its backlog

**Found by** an independent test of the fixes to shared queues.

**How it showed.** It changed the selector on one clustered broker while another had a steady publisher. When it returned through that one, it got none of five messages.

**Cause.** The old filter kept the copy in use, so it never took the new one. The client saw the difference, and deleted the subscription.

**Fix.** A copy with no consumer takes its successor's filter at once. What does not match is set aside with the old backlog.

**Cost.** The broker's other shared queues wait for the messages on their way to it, for at most 5 s.

**Test.** `ClusteredQueuesTest.aCopyThatIsBeingSentToTakesItsSuccessorsFilter`.
