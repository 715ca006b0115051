# A large batch of changes made a node refuse its status

**Found by** `HardInputsTest`, on four busy cores.

**How it showed.** While HTTP watchers of 1 MB rows read nothing, an operator's only request got `overloaded`, "this node is answering too many operators' requests".

**Cause.** A connection counts as congested when it holds more than is free in the pool of answers. One batch of changes can overdraw that pool, and then even a connection that holds nothing is congested. That is right for watches, which wait. Reports and look-ups of past tables were refused by the same rule. [HTTP had a like mistake](stalled-watchers-hide-the-metrics.md).

**Fix.** A connection that holds under 1 KiB gets such an answer until the pool is overdrawn by its own size.

**Test.** `AdminLimitTest.changesThatOthersHaveYetToReadKeepNoReportFromAnOperator`

**Cost.** Reports that nobody reads can take 16 MiB more, until their connections are closed.
