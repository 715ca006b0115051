# A new lock manager began a warm-up

- **Found by** [timing three kills in a row](../failures-at-full-size.md#the-slowest-call-after-a-kill), in four of six runs.
- **How it showed.** An heir that had not ended its warm-up broke it off at the takeover, and began another 0.1 to 0.2 s later. So it started a toy cluster in its busiest second.
- **Cause.** `Node.isHeir` is reviewed once a second, and stayed true until then.
- **Fix.** A node that leads is no heir.
- **Cost.** None. The gain was not timed.
- **Test.** `HeirTest.aNodeThatHasJustTakenOverIsNoHeir`.
