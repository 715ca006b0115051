# A mirror and the cluster disagreed on a key

**Found by** an independent test of the clients.

**How it showed.** The int64 1 found no row in a key of doubles, and half a surrogate pair found the row `?`.

**Cause.** `Mirror.get` encoded the values as they came.

**Fix.** `Keys.encodePrefix` takes them as a program does. Mirrors and the prefixes of watches share it.

**Test.** `MirrorTest.itTakesAKeyAsTheClusterDoes`.

**Cost.** Nothing.
