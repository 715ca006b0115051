# On Artemis, a number that outlasted its session dropped a new message of QoS 2

**Fixed.** Found by an independent test of Artemis with a journal.

**How it showed.** A device ended its only subscription, and left a message unreleased. After the broker's restart it was told of no session, and used the number again. That message was acknowledged and dropped, as it is without the plugin.

**Cause.** Artemis deletes a session's record with its last subscription, but keeps the open numbers in caches of their own.

**Fix.** A connection that finds no session has the ID's numbers of both directions deleted first.

**Cost.** Three look-ups in memory for each such CONNECT.

**Test.** `StopsAndReturnsTest.aNumberEndsWithItsSession`.
