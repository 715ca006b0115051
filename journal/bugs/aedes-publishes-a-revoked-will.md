# Aedes published the will of a revoked password

**Found by** an independent test of the brokers.

**How it showed.** A new password cut a device off. Aedes published its will, and Artemis did not.

**Cause.** A revoked login kept its user's rights, whatever had become of its password.

**Fix.** A revoked login has rights only while its user still has its hash.

**Cost.** None.

**Test.** "the will of a revoked password is dropped" in `adapters/test/scenarios.test.js`.
