# With TLS, a clock that went back cut a node off

**Found by** `twinlog faults clock-jumps --tls`, with seed 81936305185757.

**How it showed.** A node whose clock was over a day before the making of the certificates could open no connection. The runner then backdated its own certificates, and the manual gained an exception.

**Cause.** `twinlog certs` made certificates valid from the day before.

**Fix.** They are valid from 1970. A key does not exist before its certificate is made, so a later start protects nothing. The runner's certificates now have the same dates as the command's.

**Cost.** Certificates that were made earlier keep their dates until they are renewed.

**What no system can fix.** A clock that is past the expiry, by default 825 days ahead, looks to a node that has just booted exactly like a real expiry. A node that accepted the certificate then would accept every expired one, and it cannot ask its peers for the time before it trusts them.

**Test.** `CertificatesTest.aClockThatHasBeenResetAcceptsThem`.
