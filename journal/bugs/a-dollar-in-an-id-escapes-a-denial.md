# A client ID that began with `$` escaped a denial

**Found by** an independent test of Aedes.

**How it showed.** With `%c/config` denied, the client `$p` published to `$p/config`.

**Cause.** Such a name widened the denial to `#`, which leaves out just those topics. So did the ID `p/q` in `$own-%c/config`, and a denial that could not be read.

**Fix.** A denial that is widened from its first level, or cannot be read, leaves no allowed topic at all. That does not depend on the name's letters, so a fleet still shares its `RightsTemplate`. An earlier try, which denied all below the name, did not.

**Cost.** Such a client also loses the `$` topics that it was allowed, as the manual said it would.

**Tests.** `TopicsTest.norOneWhoseTopicBeginsWithADollar` and `aDenialThatCannotBeReadCoversMoreThanAWildcardDoes`.
