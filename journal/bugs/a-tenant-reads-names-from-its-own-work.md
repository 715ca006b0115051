# A tenant spelled another tenant's user from its own work

- **Found by** an independent test of rights and tenants.
- **How it showed.** It listed users by prefix, got empty pages, and saw in `top` how many rows each list had passed over.
- **Cause.** The session with which a node acts for a mandate has the credential's name, so its calls counted as that credential's own.
- **Fix.** Such a session of a tenant is marked, and only an administrator sees it in `top`, `slow-calls` and `clients`.
- **Cost.** A tenant no longer sees those calls.
- **Test.** `TenantSafetyTest.aTenantIsNotShownTheWorkThatWasDoneForIt`.

Leaving the prefix out of the scan would have hidden it too, but each list would then read every tenant's users, and a get would still tell.
