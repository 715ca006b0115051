# Artemis lost a held will after a new hash and a restart

**Found by** a review of [the fix that stores held wills](a-restart-loses-held-wills.md).

**How it showed.** A delayed will fell due in an outage. Its user's password was hashed anew, and its broker restarted. The will never came.

**Cause.** The journal had only a fingerprint of the old hash. Without the password, a new hash of it looks just like a new password, which must drop the will.

**Fix.** The journal also has the password, sealed with AES-GCM. The key is derived from the broker's secret in Twinlog, so the broker's files alone give nothing away. The broker fetches it before it admits its first client with a delayed will.
If the old hash is gone, `SealedPasswords` checks the password against the new ones. That is now the only check of a held will, before a restart too, and it holds no thread, so a slow hash is no longer taken for a refusal.

**Cost.** Whoever has both the journal and the broker's secret can read the passwords of held wills. A will that 0.7.0 held, or whose key has been deleted, is judged by its fingerprint alone.

**Tests.** `StoredSessionsTest.aHeldWillOutlastsANewHashOfItsPasswordAndARestart`, and `SealedPasswordsTest`.
