# Without link stealing, a broker's pause let a second client evict the first

- **Found by** an independent test with real brokers.
- **How it showed.** With `allowLinkStealing=false` and a broker paused for 5 s, 20 of 20 first connections were evicted. With a pause of 1 s, none was. A later test showed the same after a reset, for 19 of 20, and now passes.
- **Cause.** Once the lease has run out the ID looks free, and `Programs.Restoration` let the later admission win, whatever the acceptor said.
- **Fix.** The second cannot be refused, since a paused broker looks like a dead one, whose IDs must come free. So it is the one that goes. `Rank` puts a connection that wanted only a free ID below all that may displace, and below the earlier ones of its kind. The second may be the same device, which gave its first socket up, so the returning broker waits a second for that close before it displaces. With real brokers and a pause of 5 s, 20 of 20 first connections stayed, and so did 20 of 20 devices that had moved.
- **A second cause.** That second was not always enough. An ID is released only when Artemis has worked through its connection's packets. With 8,000 of those before the close, 20 of 20 closed connections displaced their devices' next ones. The registry now also asks `Listener.isStillOpen`, and the plugin reads the socket to its end before it answers. All 20 stayed.
- **Test.** `RegistryTest.anIdThatOnlySeemedFreeStaysWithItsFirstConnection` and `aConnectionThatClosedInAPauseDisplacesNobodyHoweverLateItsRelease`
- **Cost.** The ID is live twice for that second more, and while the socket is read. A first connection whose close has not reached its broker counts as live, as in Artemis alone. Its device's next one goes, and would have been refused without the pause. Such a row takes 8 bytes more.
