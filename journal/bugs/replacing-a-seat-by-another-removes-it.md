# `seats replace` with another seat's name only removed a seat

**Found by** an independent test of the operator's commands.

**How it showed.** `seats replace n3 n2=ADDRESS` succeeded, and left two seats of three.

**Cause.** The command lets a joiner be seated already, so that it can be repeated.

**Fix.** That is refused while the old seat is still there.

**Cost.** None.

**Test.** `ClientCommandsTest.aSeatIsAddedAndRemoved`
