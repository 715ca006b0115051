# A read ignored what its program assumed of the schema

**Found by** a review of the client.

**How it showed.** `reads().run` answered a program made with `Prepared.assuming` under a schema that its test refuses.

**Cause.** `Reads` never looked at the guard.

**Fix.** The test is applied to the schema that the read was served under.

**Test.** `ChangeTableTest.aReadIsAnsweredOnlyUnderASchemaThatItAssumes`.

**Cost.** None.
