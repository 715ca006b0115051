# A replica 600 ms away never got ready

- **Who found it.** An independent test of slow links in 0.8.0.
- **How it showed.** With a silence of 3 s, a replica at a round trip of 600 ms said for a minute that it had found no node to feed it. At 400 ms it was ready.
- **Cause.** A connection had 500 ms to open, and only every fourth attempt had longer. A failed attempt loses its messages, and the next comes with the next message. A replica asks again after four silences, so its fourth attempt came after 36 s, and the seat needed as many to answer.
- **Fix.** Until an address has once been reached, every attempt allows for the longest round trip, 1.5 s.
- **Cost.** A node that starts while a peer is cut off may find the healed path up to a second later. That was not measured.
- **Test.** `ConnectionTimeoutsTest.theFirstConnectionAllowsForALongRoundTripAndLaterOnesOnlyNowAndThen`
