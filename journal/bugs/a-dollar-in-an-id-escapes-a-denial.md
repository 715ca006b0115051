# A client ID that began with `$` escaped a denial

**Found by** an independent test of Aedes.

**How it showed.** With `%c/config` denied, the client `$p` published to `$p/config`.

**Cause.** Such a name widened the denial to `#`, which leaves out just those topics.

**Fix.** The denial also covers all below that first level.

**Cost.** The agent sends the topics of an ID with both a leading `$` and a slash or wildcard by themselves.

**Test.** `TopicsTest.norOneThatBeginsWithADollar`.
