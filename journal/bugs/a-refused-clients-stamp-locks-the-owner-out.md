# The stamp of a refused client kept the ID's next user out of that broker

**How it showed.** By reading. A client gets its stamp on Aedes, and leaves before it is recorded. Another user then stores a session elsewhere, and is refused on the first broker for good.

**Cause.** Such a stamp gave way only to a user whose session was older, or while the row had no user.

**Fix.** A stamp of this cluster with no subscription also gives way to the row's user.

**Cost.** None.

**Test.** `SessionRuleTest.theBareStampOfARefusedClientDoesNotKeepTheIdsNextUserOut`.
