# Taking a right away turned committed writes into unknown ones

- **Found by** an independent test with credentials.
- **How it showed.** `credentials grant` took a right from 48 writers. Dozens of committed writes got `unknown_outcome` within half a second.
- **Cause.** The change closes the connection, and a resent call's rights were checked before its record was looked up.
- **Fix.** It is looked up first. If it never ran, it is then refused as `forbidden`.
- **Cost.** A node also keeps a prepared program that its session may not run. The answer was made while the credential had the right.
- **Test.** `PassingErrorsTest.aResentWriteLearnsItsOutcomeThoughItsRightHasGone`
