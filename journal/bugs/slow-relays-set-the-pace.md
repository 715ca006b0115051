# Slow relays held the log to the pace of their own links

- **How it showed.** In the simulator, with rotating delivery, four of eight followers have links that carry 80% of the load. On 4 of 7 seeds the whole cluster fell to that 80%, and stayed there.
  0.5.0 passed on those seeds with the same relay code. Which later change of timing exposed it was not traced.
- **Cause.** A relay counts as fit while it lags the median follower by under three commit times. A slow relay makes every follower wait, and makes commits slow, so it soon looks fit.
  The first bans lasted four times a wait of 4 to 10 ms, and ended before the slow followers had fallen clearly behind.
- **Fix.** A first ban lasts at least half a silence, or 200 ms.
- **Test.** `FlowTest.aSlowMinorityCostsTheCallersNothing`, unchanged.
- **Cost.** After one late relay, the leader sends that follower its own copies of that relay's turns for 200 ms. It was not measured on real links.

| option | seeds that pass | full links |
| --- | --- | --- |
| As before | 3 of 7 | Pass |
| A relay's charge doubles while it is always the late one | 3 of 7, though each recovers within 3 s | Not run |
| It doubles with its excess over the median relay | 3 of 7 | Not run |
| A fixed 4 ms of lag makes a relay unfit | 3 of 3 | Six tests fail, at 92% of the links |
| A ban of 32 times the wait | 21 of 21 | One fails, at 92% |
| **At least 200 ms** | 5 of 5 | Pass |
