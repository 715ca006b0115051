# After `sessions forget`, a broker without stamps gave its sessions to any user

**Found by** a review of the known limits.

**How it showed.** The command erased the only record of their owners, so the next user with the client ID resumed each.

**Cause.** It believed the operator that the sessions were gone.

**Fix.** For such a broker it leaves a mark, as a clean start does. The ID is free, and the broker discards whatever it still has.

**Cost.** Those rows stay.

**Test.** `SessionsTest.aForgottenBrokerWithoutStampsGivesNobodyTheSessionThatItStillHas`.
