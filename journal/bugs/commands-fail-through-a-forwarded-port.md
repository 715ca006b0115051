# Commands failed through a forwarded port

- **How it showed.** With only one node in reach, `backup`, `verify`, `locks`, `lease list`, `grant` and `revoke` failed.
- **Cause.** They ask particular nodes, and dialled those by their own addresses. Only transactions could take a detour.
- **Fix.** A detour can name its target. A command dials directly, and also through a node of `--connect` once that has failed or taken 500 ms. The node passes the connection on only to a seat or a recorded holder of credentials, so it is no proxy to other hosts. It closes instead of refusing, since its refusal of a revoked token would pass for the target's confirmation.
- **Not chosen.** Forwarding each operator's request inside the node. That needs the caller's rights and a backup's connection to be carried along, while a spliced connection has both already.
- **Cost.** One more connection for each node that is down. The node in reach must be of 0.6.0.
- **Test.** `HostNamesTest.commandsWorkThroughOneFollowerIfNoOtherNameResolves`, in the command
