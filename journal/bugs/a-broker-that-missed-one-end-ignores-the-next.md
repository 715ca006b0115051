# A broker that missed one clean start ignored the next

**Found by** an independent test of the fixes to Aedes.

**How it showed.** An Aedes lost its link to Redis across a clean start. After a later one, it still queued messages for the ended subscription, and another user's session got them.

**Cause.** It had not heard of the second session's stamp, and so took that session's end for late news of an earlier one.

**Fix.** [Redis judges each message](a-successor-gets-messages-under-traffic.md), whatever the broker has heard. The news of each subscription also names its stamp. Late news is now corrected in its buffer, since an emitter with a prefix gives each listener its own packet.

**Cost.** About 100 bytes in each broadcast of a subscription.

**Test.** "a broker that is behind the news …" and "a broker that has missed one session's end …" in `adapters/test/redis.test.js`.
