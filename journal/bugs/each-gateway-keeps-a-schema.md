# Each HTTP credential kept its own copies of the schema

- **Found by:** an independent test of heavy and odd callers.
- **How it showed:** With 250 credentials and 1,000 tables, a pause of the lock manager for 3 s ended a node.
- **Cause:** The clients behind HTTP shared the tables' definitions, but each connection kept its own `Identities`, of about 150 KB. The pause made every client connect to further nodes.
- **Fix:** A connection takes its schema from the `Catalog`, which keeps the last four that differ.
- **Test:** `AmplifiersTest.clientsThatShareTheirHoldingsKeepOneSchema`.
- **Cost:** One comparison of schemas for each that arrives.
