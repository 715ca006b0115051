# `certs` made certificates that the node refused

- **How it showed.** A host such as `project_db_1` or `db1.example.` got a certificate, and the node then did not start. So did a seat whose host had changed since its certificate was made.
- **Cause.** Nothing checked the name. Java compares a certificate only with a valid SNI name, and drops the final dot from the name that it dials, but not from the certificate's.
- **Fix.** `certs` puts every host through Java's own `SNIHostName` before it writes a file, and leaves the final dot out. It renews a certificate that lacks one of the hosts.
- **Cost.** None.
- **Test.** `CertificatesTest.aHostThatTlsCannotCheckIsRefused` and `aNodeTakesTheCertificateThatWasMadeForItsHost`
