# `revoke` took a refusal of its own token for a confirmation

**Found by** a review of the fix.

**How it showed.** The operator's token was newer than a node's cut. That node refused it, and the command succeeded.

**Cause.** A refusal was counted, so that a credential can revoke itself.

**Fix.** It counts only if no seat has confirmed in words, which shows that the asker's own rights have gone.

**Test.** `ConfirmationsTest`.

**Cost.** None.
