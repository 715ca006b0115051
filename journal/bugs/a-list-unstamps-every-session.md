# After a start with `storedClients`, each returning device needed a disk commit

**Found by** an independent test of Aedes.

**How it showed.** With the disks full, a device that returned to its session got CONNACK 3.

**Cause.** A listed session counted as one with no stamp, which its next admission had to correct.

**Fix.** The list has the stamps, and leaves the record of a stamped session alone.

**Cost.** A read of the store for each listed ID.

**Test.** "and a list of the store leaves a stamped session's record as it is" in `adapters/test/stored-sessions.test.js`.
