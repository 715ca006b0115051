# After a drop of the rules, a command about a limit opened every topic

**Found by** an independent test of the permissions.

**How it showed.** `mqtt_policies` was dropped by mistake, and brokers kept their last rules. `limits remove` then let a confined device subscribe to `#`.

**Cause.** That command made an empty table, which allows everything. So did `limits set`, `permissions deny` and each broker's start.

**Fix.** They make the table only if it has never existed. The brokers' own tables are now made after it, so one of those without it shows a drop. Then only a restore or `brokers init` goes on.

**Cost.** A broker that starts meanwhile admits nobody, and logs why.

**Test.** `DroppedPoliciesTest`.
