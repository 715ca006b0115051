# A client ID that begins with `$` escapes a denial

**Open.** Found by an independent test of Aedes.

**How it shows.** With `%c/config` denied, the client `$p` publishes to `$p/config`.

**Cause.** Such a name widens the denial to `#`, which leaves out just those topics.

**Tried.** Denying all below the name's first level as well closed this case. But `RightsTemplate` then gave other topics than the connection's own for some odd names, as `RightsTemplateTest` showed.

**Test.** `TopicsTest.norOneThatBeginsWithADollar`, which is expected to fail.
