# A restarted Artemis published the will of a device that had come back

**Fixed.** Found by an independent test of Artemis with a journal.

**How it showed.** A broker held a delayed will in an outage. The device connected to another broker, and left in good order. The first broker was restarted, and published the will.

**Cause.** It knew of a return from its watch, which a restart ends, or from the ID's present owner.

**Fix.** It also asks what has become of the session, since the row shows a move or a clean start for good. While it holds a will, it keeps the session's stamp and its own place in the row.

**Cost.** One more read for each delayed will.

**Test.** `StopsAndReturnsTest.aHeldWillIsDroppedIfItsDeviceCameAndWentWhileItsBrokerWasDown`.
