# After quick restarts, a node followed only one log

- **Found by** an independent test of embedding.
- **How it showed.** Three nodes in one JVM: close n3, close n2, start n2, kill n1, start n1, close n2, start n3, close n3, start n2, start n3. One node then stayed unready, with "no leader" for one log, while writes committed on the two others. That happened in 7 of about 100 rounds, and in 18 of 81 on a crowded machine.
- **Cause.** In each of the 18, a `PeerLink` of n1 was still dialing after 20 s, with a queue and no connection. A new connection moves to its writer's thread once its hello is answered. If the answer and the peer's close are read together, the channel is already closed when the move deregisters it. Netty then removes its handlers, before the task that fires `channelInactive`. So the link heard neither that the connection had opened nor that it had ended, and never dialed again.
- **It was worse than a wait.** It never healed, and nothing in it is special to embedding: it takes only a peer that ends just after it has answered a hello. That lane to that address stayed dead until the *sender* restarted, so restarting the unready node could not help. Any lane could be hit, and two such links can take a majority from a leader. To the protocols it is a cut in one direction, so no answer was wrong.
- **A wrong guess.** That one of the leader's connections still led to the ended node. There was no connection at all.
- **Fix.** `OutgoingPeer` listens to its channel's close future. No other handler whose socket moves between threads relies on `channelInactive`. With only this class changed, none of 152 rounds showed it.
- **Cost.** None.
- **Test.** `OutgoingPeerTest.aConnectionThatEndsOnItsWayToItsWriterSaysSo`
