# A distant watch kept leaving healthy nodes

**How it showed.** A Java watch with a round trip of 400 ms or more to its nodes stalled for up to 20 s, though the cluster was healthy and the link lost nothing. It began after a spell of many changes.

**Cause.** A client suspects a node that owes an answer for 100 ms beyond its least round trip. It took that round trip from a ping to the next frame of any kind.
A change that was already on its way arrived just after a ping, so the node seemed near for good. Each later ping then made it a suspect, and the watch moved on.

**Fix.** The round trip runs from the hello or a ping to the reading of the node's clock that answers it. A pong would not do, since the lock manager also sends those unasked. Any frame still counts as a sign of life.

**Cost.** None was found. Two pings in one frame get one reading, which can only make later samples too long, and the least one is kept.

**Test.** `DistantClientsTest.aWatchKeepsToAHealthyNodeAfterABusySpell`. Without the fix it failed at each of its four round trips, from 200 ms to a second.
