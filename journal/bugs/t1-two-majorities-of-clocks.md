# One clock that was put right expired every disk row

**Found by** a review of the fix.

**How it showed.** Two of three clocks were a year slow. One of them came back right after a power cut.

**Cause.** The majority after the reset was compared with another majority from before it.

**Fix.** At first, the seats whose clocks had disagreed got no say. Now [no wall clock has one](t1-most-clocks-come-back-ahead.md).

**Test.** `ExpiryTest.oneOfTwoSlowClocksThatComesBackRightChangesNothing`.

**Cost.** None of its own.
