# An Aedes that was killed between storing a message and publishing it had the repeat dropped

**Found by** a review.

**How it showed.** By reading, and then with a broker that was stopped at that step. The device repeated its message of QoS 2 at another Aedes on the same Redis, which acknowledged it and published nothing. Aedes does so without the adapter too.

**Cause.** Aedes stores the number first, and takes a stored number for a published message.

**Fix.** On Redis the record is marked as unpublished, and is written again once the message is out. Without a receipt, only the second kind counts. A kill between the two then doubles the message, as [any broker's death can](a-dead-broker-leaves-no-receipts.md).

**Cost.** One more write to Redis for each message of QoS 2 from a lasting session. Nothing waits for it. Other stores that outlast their broker keep Aedes's own order, since some add a second record where Redis replaces the first.

**Test.** "is heard once on Redis, though its broker died before it had published" in `adapters/test/moves.test.js`.
