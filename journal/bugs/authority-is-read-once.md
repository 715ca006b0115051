# After a change of authority a broker refused everyone

An independent test of the clients found it. The steps of the manual were followed, and the broker lost each node at its next restart. An ID was live twice.

**Cause.** `Authority.trusting` read its file once.

**Fix.** It reads the file for each handshake, and keeps what it had if that fails.

**Test.** `SecuredPortTest.aClientFollowsItsFileOfAuthorities`.
