# A standby answered changes of the schema from its copy

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** `table create` succeeded for a table that the primary had dropped, and `table drop` denied one that it had made.

**Cause.** The refusal stood where an edit is made, and those answers need no edit.

**Fix.** Every caller's change of the schema is refused before it looks at anything. Such a refusal is no longer noted in the audit trail, since clients repeat it.

**Test.** `SiteAnswersTest` and `ReplacedPrimaryTest`.
