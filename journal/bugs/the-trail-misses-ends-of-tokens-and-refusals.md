# The trail missed ends of tokens, a padded grant and a tenant's refusals

- **Found by** an independent test of rights and tenants.
- **How it showed.** A credential that expired left no entry, nor did `rotate --retire` say that it ended a token. `admin:*` behind 40,000 spaces was cut off. A tenant that probed for users, names or sizes was not recorded.
- **Cause.** The store's own commits were not searched for credentials, and a write was described without the row that it replaced. Rights were quoted as written. Only two codes of refusal were noted.
- **Fix.** Own commits are searched too. A changed hash that no row keeps is noted as a retirement. Grants are stripped, and `admin:*` comes first in a long list. Every lasting refusal of a mandate is noted, and a change of unknown outcome is outside the ration.
- **Cost.** A tool that asks for many missing users uses up its ration of refusals.
- **Test.** `TenantSafetyTest.theTrailHasEveryEndOfATokenAndEveryGrant` and `everyRefusalOfATenantIsInTheTrailAndAVainKickIsOne`.
