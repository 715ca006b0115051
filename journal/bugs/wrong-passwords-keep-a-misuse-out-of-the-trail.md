# Mistyped passwords kept a token's misuse out of the trail

- **Found by** an independent test of the day's fixes, before their release.
- **How it showed.** After 35 checks of a wrong password, a tenant's attempt to give a forbidden role had no entry. A number that was sent as `passwordBase64` was quoted in the trail.
- **Cause.** [An earlier fix](the-trail-misses-ends-of-tokens-and-refusals.md) noted every lasting error under a mandate, in the one ration of refusals. Only `password` had a guard against quoting.
- **Fix.** `forbidden`, other failed changes and failed reads each have a ration. Both fields have the guard.
- **Cost.** A credential with a mandate can add three times as many entries of refusals.
- **Test.** `TenantSafetyTest.everydayErrorsKeepNoMisuseOutOfTheTrail` and `aPasswordOfTheWrongTypeIsNotQuoted`.
