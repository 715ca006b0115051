# Socket buffers that are kept

## The problem

One fresh cluster in three carried 60,000 transactions a second with a median of 7 to 12 ms instead of 1.2. Its loops took millions of page faults.
Netty's pool gives a chunk back to the system when it empties, unless it never held a quarter of its size. A read of 256 KiB is a quarter of a chunk of 1 MiB.
So whenever no other buffer happened to keep that chunk in use, each read mapped it, zeroed it and unmapped it.

Reads were only the commonest case. Each thread caches buffers of up to 32 KiB, and every larger one goes to the chunks: an entry that is being sent, a large reply,
and the buffer in which TLS joins a cut-off record to the next read.

| option | verdict |
| --- | --- |
| Chunks of 4 MiB | No slow cluster in ten. But the same cliff is still there, at a megabyte in use |
| One read buffer for each thread | The TLS and HTTP decoders keep what they have not used, so each would need a copy of its own. It does nothing for writes |
| A larger limit for Netty's own caches | It is a property of the whole JVM, which an embedded node cannot set. It bounds the count of each size, and not the bytes |
| Each thread keeps up to 2 MiB of the large buffers that it has freed | Built first. On 32 cores a node has nearly thirty such threads, and its socket buffers reached 89 MiB, which helped to take it [past its memory](counted-budget.md#the-share-was-too-small) |
| **The process keeps up to 8 MiB of the large buffers that it has freed** | Chosen (`KeptBuffers`). It lies under every socket, whoever holds a buffer and for however long |

The pool's own settings moved from the launcher's flags into that class, so an embedded node has them too.

## Measured

`KeptBuffersTest` counts the allocations that reach the pool during 800 exchanges of 100 B to 300 KB, between nodes and with a client, with and without TLS. Without the kept
buffers there were 1,495 to 1,627. It now allows fewer than 50.
