# One tenant's slow hashes kept another's users out

- **Found by** an independent test of rights and tenants.
- **How it showed.** After 96 wrong passwords for one tenant's users with 2,000,000 rounds, another tenant's login took 46 to 64 s.
- **Cause.** A broker had one queue for all slow hashes. A node had one line for those that it computes.
- **Fix.** `FairChecks` gives each tenant that waits an equal share of the rounds, and keeps places for it in a full queue. On a node a tenant has one place in the line.
- **Cost.** A full queue can be twice as long.
- **Test.** `PasswordsTest.oneTenantsSlowHashesTakeNeitherAnothersPlaceNorItsTurn`, `HashTurnsTest`.
