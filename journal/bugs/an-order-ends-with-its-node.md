# An order was missing from the trail if its node ended

- **Found by** a review of the audit trail.
- **How it showed.** `seats lost` is given while nothing commits. If its node was then restarted, no entry said who had given it.
- **Cause.** Its note waited in that node's memory.
- **Fix.** `OrderFile` keeps it in the data folder until the trail has it, and the order's answer waits up to a second for that.
- **Cost.** One small synced file for each order.
- **Test.** `KeptOrdersTest`.

Other notes can [still end with their node](a-note-ends-with-its-node.md).
