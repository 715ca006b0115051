# Two races could leave Artemis with a missing or half-written jar

**Found by** a review. Neither was seen in a run.

**Cause.** Nothing made the tarball wait for the plugin's module in a parallel build. And two copies of `examples/artemis/run` copied the same jars into one folder at once.

**Fix.** The tarball's module depends on the plugin's, and the example locks its folder while Maven runs.

**Cost.** `-pl cli -am` also compiles the plugin. The build of `./twinlog` does not.

**Test.** `scripts/test-brokers` starts the example twice at once from the tarball.
