# Where credentials live, and where rights are checked

Rights have to be checked on every request without costing the loop anything, and a revocation has to reach nine nodes and their replicas.

| option | why not, or why |
| --- | --- |
| A file on each node | A revocation is as good as the operator's slowest copy, and backups lack it |
| Read the credential inside each transaction | Exact, but a disk read on the loop for every request, and no way to ask a broken cluster for its status |
| Client certificates | No revocation without lists, and awkward from curl and browsers |
| **A disk table, which each node copies four times a second** | Replicated, backed up and restored with no new code. A revocation takes a quarter of a second, and a cut-off node keeps its last copy |

These were weighed, not measured. Each node reads the table by an ordinary stale read, as a client inside its own process. A watch
would be quicker, but has gaps and resets to handle, and a poll recovers from everything by doing the same again.

A connection's rights never change: when its credential does, the connection is closed and the client makes another. So a prepared
program is judged once, and a call costs one test on its I/O thread.

The root token's hash is a setting, not a row. Something must authorize the first credential, and `status` and `seats lost` are needed
most when no table can be read.

Tokens are 256 random bits and are never chosen by people, so one round of SHA-256 is enough. A slow password hash would turn a
thousand clients reconnecting after a failover into seconds of CPU.

Two mistakes were caught before they mattered. Refusing a call that is sent again with "forbidden" would say that it was not applied,
though it may have committed under the old rights; it gets "unknown" instead. And the first frame of a connection at first borrowed from
the memory that all clients share, so 32 strangers with half-sent frames could have held up everyone; now a stranger gets 16 KiB and borrows nothing.
