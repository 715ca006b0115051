# `disk-restored` in a settings file outlived its start

**Found by** an independent test of repairs.

**How it showed.** The line stayed in the file. At a later restart it barred a current disk, and with another seat away nothing committed.

**Cause.** The setting means one start, and a file is read at every start.

**Fix.** A settings file may not set it. The error says to give the flag instead.

Noting in the folder that the setting has been obeyed was rejected. A snapshot would bring that note back, and the node would ignore the setting just when it is meant.

**Test.** `ServerOptionsTest.aWrongLineIsNamed`.
