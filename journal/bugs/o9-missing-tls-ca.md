# A missing --tls-ca read as "no node is answering"

- **Found by** an independent test of the commands.
- **How it showed.** A command without it said only that, of a running cluster with TLS.
- **Cause.** Such a node closes a plain connection without a word, so the client cannot tell.
- **Fix.** A command without TLS that finds no node names the option.
- **Test.** `ClientCommandsTest.aNodeThatHangsUpMayWantTls`
- **Cost.** Nothing.
