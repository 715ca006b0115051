# Brokers took up a table that was half restored

- **Found by** an independent test of the brokers' rules.
- **How it showed.** Restoring a dropped `mqtt_policies` ended allowed subscriptions of up to 38 devices in 40.
- **Cause.** The table had its name before its rows.
- **Fix.** It is filled as a draft, `NAME~draft-…`, and one change of the schema then names it. Whoever has `admin` on the name may use its drafts.
- **Cost.** A new command, FinishDraft, from feature level 6.
- **Test.** `TableRestoreTest.aTableGetsItsNameOnlyWhenItIsWhole`
