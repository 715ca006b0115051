# An ended session's connection could acknowledge the next one's messages

**Found by** a review of [the queue that survived](an-ended-queue-survives-on-redis.md).

**How it showed.** A connection stayed open after a clean start on another Aedes of its store, as long as its own agent was away. By reading, its acknowledgements then removed messages from the next session's queue.

**Cause.** Only the agent closed such a connection.

**Fix.** A broker also closes it when the store's broadcast says that its stamp is gone.

**Cost.** None that was measured.

**Test.** "a connection whose session has ended closes without its agent …" in `adapters/test/aedes-on-redis.test.js`.
