# A new Aedes on Redis locked out devices that connected together

**Found by** an independent test of the brokers.

**How it showed.** 49 of 50 devices were refused at every try.

**Cause.** Each admission noted the broker in the store, and that store answers only the last of several equal calls. The others kept their IDs' turns for ever.

**Fix.** Admissions share one such call, and a turn stops waiting for it when its client times out.

**Cost.** None.

**Test.** "and devices that come together get in…" in `adapters/test/stored-sessions.test.js`.
