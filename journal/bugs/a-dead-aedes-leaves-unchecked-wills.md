# The wills of a dead Aedes passed by denials and revocations

**Found by** an independent test of Aedes.

**How it showed.** Two brokers shared Redis, and one was killed. The other published its devices' wills, though one's topic had been denied and another's user disabled.

**Cause.** Such a will comes to `authorizePublish` with no client, or with the ID's next one, and named no user.

**Fix.** The stored will has its user and a fingerprint of the hash that let it in. The agent's request `will` gives the rights that are left for those. A will that cannot be judged stays for the next sweep.
A ticket would have done too, but it stands in for the password, and no restore keeps it.

**Cost.** 75 bytes in each of the agent's lines with a ticket, and a read of the user for each will that is swept up.

**Test.** The last two cases of `adapters/test/aedes-cluster.test.js`.
