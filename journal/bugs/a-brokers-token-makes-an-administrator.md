# One broker's token could make an administrator, and read every agent's key

**How it showed.** The manual gave each broker `write:mqtt_*`. With it, `twinlog users add --roles administrator` succeeded, and so did `twinlog scan mqtt_secrets`.

**Cause.** One prefix covered both what operators decide and what brokers record. All agents' keys shared a table, and a right covers a whole table.

**Fix.** `twinlog brokers add` makes a credential that reads users, policies and kicks, and writes only the brokers' records. It moves the agent's key to a table of its own. A broker never wrote the first three: a rehash is only checked, and kicks come from operators.

| where the key could go | verdict |
| --- | --- |
| A right to one row | Not built. It needs a new kind of grant on every node, and so a feature level, before anybody is protected |
| The shared table, encrypted with the token | Not built. A rotation of the token would close every device |
| A table for each credential | Chosen. Agents without a credential of their own still share one, so that they need no right to make tables |

**Cost.** One of the 1,024 tables for each such broker. The operator makes the tables after an upgrade.

**Test.** `BrokerCredentialTest`, which fails with `write:mqtt_*`. `AgentRecorder` runs its agents with these credentials under `--tls`.
