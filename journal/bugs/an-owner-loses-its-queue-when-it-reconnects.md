# The owner of an exclusive queue loses its consumer when it reconnects

**Open.** Found by an independent test of Artemis.

**How it shows.** After a broken link that the broker has yet to notice, a CORE client's `receive` neither returns nor throws.

**Cause.** Its own dead connection still owns the queue, and the client makes its consumers again only once.

**Tried.** Giving the queue to a connection that opens a session of the owner's name and user. That fix's test still got no message, so neither is in.
