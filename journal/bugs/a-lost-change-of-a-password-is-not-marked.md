# A lost change of a password was not marked in the trail

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** After a forced switch and `start --discard`, the old site's trail marked its lost changes of users and limits, but still said that a password had been set. The old password worked again, so an operator who repeated the marked changes missed the one that lets somebody in.

**Cause.** The actions whose effect is in the tables are told by their words, and the list lacked `password`. It also lacked those of kicks, of the `sessions` commands and of `brokers finish-upgrade`.

**Fix.** The list has them. It stays a list of what is marked, since a tool may state anything, and a mark erases the entry's names.

**Cost.** None.

**Test.** `DiscardedChangesTest` tries every change that the management routes have, so a new one cannot be left out.
