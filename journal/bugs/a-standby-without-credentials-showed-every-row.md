# A standby without credentials showed every row

**Found by** an independent test of the standby.

**How it showed.** A standby was started without `--root-hash`, beside a primary that had it. Anybody who reached the standby could read all disk tables, with the hashes of the credentials.

**Cause.** The manual asked for credentials at both sites or at neither, and nothing checked it.

**Fix.** A site tells whether its callers need a credential. `start` refuses two that differ, and the link does not begin to copy between them.

**Cost.** None.

**Test.** `SitePairingTest`.
