# Each start of a broker used up its ration of refusals

- **Found by** an independent test of the operator's tools.
- **How it showed.** A start wrote 16 refusals into the trail, so after two a real misuse of the token was only counted.
- **Cause.** A broker asks for each of its tables, and takes `forbidden` for success if the table exists. The node noted each.
- **Fix.** The node does not note a forbidden creation of what exists, which covers older brokers too. The users' added columns are looked for before they are asked for.
- **Cost.** None.
- **Test.** `TenantSafetyTest.askingForTablesThatExistUsesUpNoRationOfRefusals`.
