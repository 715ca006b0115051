# A mirror said that a row was absent after a rename

**Found by** an independent test of the clients.

**How it showed.** A mirror of a prefix listed again after a reset. A column of the key had been renamed, and the copy was emptied.

**Cause.** The scan kept the old names, and any error was taken for a drop.

**Fix.** Each listing takes the names of its time, and starts over if they change. Only a drop empties the copy.

**Test.** `MirrorTest.itListsItsPrefixAgainAfterColumnsOfTheKeyWereRenamed`.

**Cost.** Nothing.
