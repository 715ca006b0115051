# `certs` signed with the key of another authority

- **Found by** an independent test of the commands.
- **How it showed.** With a `ca.key` that did not belong to `ca.pem`, `certs --renew` exited with 0, and replaced good certificates with ones that the nodes reject.
- **Cause.** Nothing compared the two files.
- **Fix.** Each new certificate is checked against the authority before it is written.
- **Test.** `CertificatesTest`
- **Cost.** None.
