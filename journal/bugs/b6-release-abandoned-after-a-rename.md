# A release was given up when a column was renamed

An independent test with real brokers found it. The ID kept its owner for good.

**Cause.** Any error that was not retryable ended the release.

**Fix.** The ID is freed alone, and the clean-up is repeated while a table, column or right is missing.

**Test.** `RegistryRowsTest.aReleaseFreesTheIdAtOnceAndCleansUpWhenTheSchemaAllows`.
