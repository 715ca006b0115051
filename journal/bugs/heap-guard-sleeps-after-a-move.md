# The heap's guard slept after a worker changed threads

**How it showed.** It was found by reading the code, and was not shown on real processes. Release 0.5.0 has it too.

**Cause.** `HeapMeter` looks at the heap each time that its thread has allocated another mebibyte. That count belongs to the thread, and a worker changes threads as the load rises.
It usually leaves the loop's thread, which has allocated the most. The difference was then negative, so the worker did not look again until its new thread had caught up. Under heavy load, large calls were therefore not refused when the heap was nearly full.

**Fix.** A change of a mebibyte in either direction causes a look. Its cost is one look for each change of threads.

**Test.** `HeapMeterTest` failed without the fix.
