# On MongoDB, discarding a long queue outlasted the CONNECT

**Found by** a review, which ran [the case of messages under traffic](a-successor-gets-messages-under-traffic.md) on MongoDB.

**How it showed.** Forty ended sessions were each getting 200 messages a second. The seventh device to return got CONNACK 3, in two runs of two.

**Cause.** A discard took three round trips for each message, one after another.

**Fix.** It clears 64 messages at once, under packet identifiers that no other message can have.

**Cost.** None.

**Test.** "a discard clears a long queue …" in `adapters/test/session-writes.test.js`.
