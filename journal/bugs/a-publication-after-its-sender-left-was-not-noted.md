# On Redis, a message of QoS 2 was doubled if its sender left while the agent was away

**Fixed.** Found by an independent test of two Aedes on one Redis. No release did it.

**How it showed.** While one broker's agent restarted, 20 devices each sent a message, left before its PUBREC, and repeated it at the other broker. All 20 arrived twice.

**Cause.** A message is stored as unpublished, and stored again once it is published. That second write was left out for a client that had closed, since its number may by then be another message's. Only the receipt in Twinlog said so, and without the agent there was none.

**Fix.** Each stored message has a random token. For a client that has closed, the publication is noted under a key with that token, which can say nothing of another message however late it is written. A write with a condition would have needed the layout of each release of the store.

**Cost.** A key for 30 days for each such message, and one more read for the repeat of a message that is stored as unpublished. A Redis user that is limited to certain keys needs `incoming-published:*`.

**Test.** "is heard once on Redis, though it left before the publication and no receipt was kept" in `moves.test.js`.
