# A wrong counter of ids passed the schema's poll, and a new table replaced an old one

- **Found by** reading [the poll](a-sealed-wrong-schema-spreads.md), and then in the simulator. It needs a schema row that went wrong on one disk under 0.6.0 or earlier, where it had no checksum.
- **How it showed.** That disk's next id was too low, and its seat led first after a reset. The next table to be created got the id of an old one, on every node. The old table was gone, and the new one had its rows. No divergence was reported.
- **Cause.** Two ways led round the poll.
  - After a reboot the epoch skips, and the first lock manager raises the schema's revision and next id before it registers, and so before any poll. It counted from its own disk's id, and every disk stored the result.
  - A schema whose next id was the very first was taken for that of a new cluster, which needs no poll.
- **Fix.** The raise counts from above every id that a table or an index has. A schema with tables is never taken for a new one.
- **Rejected.** A poll before the raise would make every first registration after a reboot wait for a round trip, to check one number.
- **Cost.** One pass over the tables for each epoch that skips.
- **Test.** The two tests of the next id in `WrongSchemaTest`. Each failed without its half of the fix.
