# A killed node's client lost its reads

**Fixed.** **Found by** an independent test of the clients.

**How it showed.** After `kill()` of an embedded node, reads of its own client stayed open past their deadlines, and its watches never ended. That was in 6 of 105 kills.

**Cause.** A kill closes the node before its clients. A client that dialled another seat in between got an exception from the closed dialer, in the middle of sending, when its calls were in no queue. So neither a deadline nor the close found them.

**Fix.** A closed dialer reports that nobody answered, as it does when its thread is ending. Its other callers could meet the same exception.

**Cost.** None.

**Test.** `DialerTest`.
