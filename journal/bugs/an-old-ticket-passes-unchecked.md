# A ticket of 0.7.0 resumed though the change log could not say what its user had lost

**Found by** a review of the known limits.

**How it showed.** By reading. A user that was disabled and enabled again during an agent's upgrade kept its connections.

**Cause.** An exception, so that the upgrade would close nobody.

**Fix.** The exception is gone.

**Cost.** When an agent of 0.7.0 is replaced, its devices that connected before the change log begins must connect again, once.

**Test.** `UndoneChangesTest.whatTheLogCannotTellIsClosedThoughItsTicketIsOfRelease07`.
