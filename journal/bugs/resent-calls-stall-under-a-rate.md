# Calls that were sent again stalled under a cap on their rate

- **How it showed.** In the simulator, a client with `rate:10` sent 60 disk writes again after a reset. Two had run after two seconds, and not twenty.
- **Cause.** A call that was found never to have run joined the queue of calls that hold a place. When it had to wait, it was put at the front of the other queue, so the next one passed it. Each booked a later turn, and the one with the last turn ended up first.
- **Fix.** Such calls have a queue of their own, between those two, and go back to its front.
- **Not chosen.** Putting them back among the calls that hold a place. Those would then wait for the rate, and with them the callers of other credentials.
- **Cost.** One empty queue for each connection.
- **Test.** `CapsTest.callsThatAreSentAgainRunAtTheRateAndInTheirOrder`
