# A prepared write that was refused for a passing reason stayed refused

**Found by** a review.

**How it showed.** A prepared write with a time to live, first run before the feature level had risen, got `unavailable` until the schema next changed.

**Cause.** `PreparedProgram` kept every failure to compile for as long as the schema was the same.

**Fix.** It does not keep `unavailable`.

**Test.** `RisingLevelTest.aPreparedProgramThatWasRefusedForTheLevelRunsOnceThatHasRisen`.

**Cost.** Such a program is compiled for each call while it is refused.
