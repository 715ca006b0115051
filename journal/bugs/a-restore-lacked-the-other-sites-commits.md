# A restore lacked the other site's commits

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** After a switch there and back, `restore --until` a version from the other site's turn succeeded, and gave the tables from before that turn.

**Cause.** A standby makes the primary's commits later, under versions of its own.

**Fix.** Each of those commits also writes the site's record, which names the primary's version and time. `CopiedPoints` reads them, so existing backups need nothing new. It gives the point if one commit has exactly that, and otherwise refuses and names the two nearest.

**Cost.** A time from just before a reset is refused too, if no caller committed between that reset and a switch.

**Test.** `CopiedPointsTest`.
