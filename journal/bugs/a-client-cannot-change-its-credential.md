# A running client cannot change its credential

**Open.** **Found by** an independent test of the upgrade from 0.7.0, whose steps give each broker a new credential. Release 0.8.0 does it too.

**How it shows.** A broker's token file is replaced by one of another credential, and the old one is revoked. For about 125 s the broker refuses new devices, and its connected ones are not listed. It then recovers.

**Cause.** The client keeps its id, and the lock manager keeps that id for the first credential, so that nobody else gets its answers. The record ends after two minutes of silence.

**What would fix it.** A client that is refused for its id must take a new one, and end its open calls as unknown. That has not been tried. The upgrade's step now names a restart.

**Test.** `SecuredClusterTest.aClientGoesOnWithTheTokenOfAnotherCredential`, which is expected to fail.
