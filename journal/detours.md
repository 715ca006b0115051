# A client that cannot reach the lock manager

Such a client committed nothing and lost its lease, although every other node could have carried its calls.

| Option | Verdict |
| --- | --- |
| Followers forward calls | On paper: sessions, resends, rights and deadlines would all need a second form. |
| A blind tunnel, with TLS from end to end | On paper: the node could not check a token, so strangers could use up its sockets. |
| The client names the address to be reached | On paper: that is an open proxy unless the node checks the address, and it already knows the right one. |
| **The node checks the hello, and splices the connection to the lock manager that it knows** | Chosen. |

Nothing changes on the lock manager, which may even be of 0.2.0. A detour is one more connection on which the client attaches, so running a call at most once needs no new rule. The node in the middle sees the token,
as any node that the client talks to does.

The client asks for a detour when it has searched for 400 ms, other nodes still name a lock manager, and that one does not answer. A failover is usually over by then, so it seldom causes one. A needless detour is closed as soon as the direct way answers.
A lock manager that has been answering late [gets more time](bugs/overfull-links-keep-no-lock-manager.md#what-filled-the-link), since detours once filled its link.

`twinlog faults detour` cuts the lock manager from the clients for five seconds. In one run on five nodes, the longest time with no commit was 639 ms, and no lease fell in doubt. The speed of a detour has not been measured:
it runs on the threads that accept connections, and is meant to keep a broker alive.

Recovering sooner uncovered an older fault. A call for one named node could fail because of an attempt to connect that had been made during the cut, before the call was. It now gets an attempt of its own.
