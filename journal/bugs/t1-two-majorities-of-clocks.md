# One clock that was put right expired every disk row

**Found by** a review of the fix.

**How it showed.** Two of three clocks were a year slow. One of them came back right after a power cut.

**Cause.** The majority after the reset was compared with another majority from before it.

**Fix.** The stored time names the seats whose clocks disagreed, and those have no say in how long the outage was.

**Test.** `ExpiryTest.oneOfTwoSlowClocksThatComesBackRightChangesNothing`. It fails without the fix if the other slow seat stays away.

**Cost.** Rows are late by the outage if the agreeing majority needs such a seat.

**What is left.** A seat that was down before the reset does have a say, or most staggered outages would go uncounted.
