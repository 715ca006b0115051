# An era's hold counted as an extra commit

**Fixed.** **Found by** an independent test of the standby's fixes.

**How it showed.** With credentials, an old site that came back through an era could not follow, although no caller had written there. It needed a whole new copy.

**Cause.** An era puts a hold on the credentials, which is a row of a shared table.

**Fix.** That row, and its delete by `credentials confirm`, are no extra commit. The step that makes the site a standby replaces it by a standby's hold, which the link ends. Just passing it over would have left the row there for good.

**Cost.** None.

**Test.** `LostSeatsTest`.
