# A credential that is confined to one tenant

**The problem.** A right covers a whole table. A support tool that could disable one user could therefore read every tenant's hashes, and make an administrator of every broker. The logic of the commands was also in the command line's module, where no HTTP route could reach it.

## Who checks the tenant

| option | why it lost |
| --- | --- |
| Rights on rows and columns, in the store | Every step, scan, watch and kept answer would have to filter, on the wave's path. It would still not stop a tenant from writing the role `administrator` into its own row |
| A list of programs that such a credential may run | A step gives whole rows, with the hash |
| A gateway process with a token of its own | One more thing to run and secure. Every commit would be under the gateway's name, and its callers would need a second store of credentials |
| Run each request on the lock manager, in a local session | It needs no secret. But hashing and listing would take the busiest node's cores, and a failover would end each request with an unknown outcome |
| **Any node acts for the caller, with a token that only nodes can make** | Chosen |

These were compared on paper, and only the last was built. The node signs the credential's hash and rights with the root hashes (`Delegation`). A session with that token has the caller's name and caps, ends with the credential, and may write the mandate's tables and nothing else. So revocation, rate caps and the audit trail needed no new code.

The root hash already proves a node where there is no TLS, and is given to nodes alone. Whoever has it and a mandate's token or hash can now use the brokers' tables, and no others. We first meant to give such a session the credential's other rights too. Root's own hash is the root hash, so that would have made the file as good as the root token.

## Where the code is

`server` cannot use `broker`, whose tests start nodes, and the store should know nothing of these tables. So `management` has the operations, and a node finds them with `ServiceLoader`.
A command runs an operation in its own process, as before, unless its credential has a mandate. Always asking a node would be one path fewer. But it would need a delegated token for root, send every password to a node, and fail against 0.7.0.

## Filtering by tenant is not enough

Each of these lets one tenant reach another, though every row that it writes is its own:

| it writes | and gets |
| --- | --- |
| The role `administrator`, or one with `#` | RabbitMQ's management, or every topic |
| The pattern `*` | Any device's client ID and stored session |
| A permission for `#` | Every message |
| The first permission of the cluster | Every other user confined to nothing |
| A user with the name of another's that was removed | Its permissions and stored sessions |
| No role, or no pattern, where the operator had set one | The end of a denial, or any free client ID |
| A kick or a ban of any client ID | Another's device closed |

A convention, such as topics that begin with the tenant's name, is wrong wherever `devices/#` is in use and a tenant is called `devices`. So the operator lists what each tenant may give (`Allowance`), and the default is nothing. A tenant's ban is keyed by its tenant.

A filtered scan ends its page at the last row that it tested, which may be another tenant's. That key is the cursor, so the cursor is encrypted. Searching on until a row of the caller's came would have no bound in time.

Each broker keeps a kick for 30 days, and a tenant can connect and kick without end. Hence the daily count.
