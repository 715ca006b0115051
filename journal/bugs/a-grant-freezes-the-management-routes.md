# A change of a credential froze the management routes

- **Found by** an independent test of rights and tenants.
- **How it showed.** With more than 32 tenants on one node, about one `credentials grant` in ten left every route under a mandate without an answer, for good. The node stayed ready.
- **Cause.** `DelegatedClients` closed its least used client under its lock, and a close waits for the clients' thread. That thread was waiting for the lock, to drop the client of the changed credential.
- **Fix.** Clients are closed by a task on their own thread, so nothing waits under the lock.
- **Cost.** None.
- **Test.** `DelegatedClientsTest`.
