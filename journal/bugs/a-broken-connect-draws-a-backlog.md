# A CONNECT that broke off destroyed a backlog in an Artemis cluster

**Fixed.** Found by an independent test of Artemis with a journal.

**How it showed.** A device, or another user with its ID, sent a second broker a CONNECT with a SUBSCRIBE behind it, and closed before the CONNACK. The device's acknowledged messages on the first broker were gone.

**Cause.** A client that has left is not admitted, but its packets are delivered in a session that ends with it. Its consumer had the name of the device's queue, so Artemis passed the backlog on, and then deleted the queue.

**Fix.** Such a client subscribes only in a session that it resumes and that goes on. It never gets a SUBACK, so the dropped packet is like one that the link lost. The consumers of an outdated or ended session would draw messages too, so it resumes only one that Twinlog's row shows to be current, and otherwise gets a made-up ID.

**Cost.** One more read for such a client if it would resume a session. With a made-up ID it has no will.

**Test.** `StopsAndReturnsTest.aConnectThatBreaksOffDrawsNoBacklog`.
