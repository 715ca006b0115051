# A flood of status requests filled the heap

- **Found by:** an independent test of load.
- **How it showed:** With 1,000 tables, 16 clients that each asked for the status 2,000 times at once stopped the node.
- **Cause:** A request's charge ended when the loop took it. Its status then waited to be turned into JSON, in a queue with no limit.
- **Fix:** `AdminLimit` lets a connection have 16 operators' requests unanswered, and a node 128 reports. Past 32 it takes only one of each connection. Others get `overloaded`. An exception in a report fails only that request.
- **Test:** `AdminLimitTest`
- **Not solved, or tried in vain:** The first form had one limit of 64 for all. Four floods then kept the status from everybody, which failed `CrowdTest` once.
