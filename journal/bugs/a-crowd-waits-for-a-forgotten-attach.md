# A crowd waited for an attach that the node had forgotten

- **How it showed.** In the simulator, a node with 5,000 connections became the lock manager, and was cut off before it had answered their attaches. When it next led, a client's first write took 2.8 s.
- **Cause.** A client in a crowd does not ask again while its last attach has not been granted. The node dropped that attach earlier, as soon as a lock manager took it. So the client ignored the request to ask again, until its slow search came to that node.
- **Fix.** The node keeps an attach until it grants it, which is the client's rule too. The write now takes under 100 ms.
- **Not chosen.** Having the client ask again whenever a node names itself as the leader. A node can do that before it has registered, and the whole crowd would keep asking.
- **Cost.** None.
- **Test.** `StormTest.aCrowdReturnsAtOnceToANodeThatOnceLostTheLeadBeforeItHadAnswered`
