# After pods swapped addresses, a ready node refused every write

- **How it showed.** Three nodes restarted with each other's IP addresses, and their names followed a few seconds late. A minute later, one node still failed all its HTTP writes.
- **Cause.** The node's own client had dialled the lock manager's name too early, and reached another seat. That seat answered pings, so the connection was kept, and it kept naming the address that the client thought it had reached. A `revoke` could take one seat's confirmation for another's in the same way.
- **Fix.** A welcome gives the node's own address. A client that dialled one seat's address and is given another closes the connection, and dials again after its usual pause. An address that is no seat's, such as a balancer's, may lead to any node. So a request to confirm a revocation also names the address that it is meant for, which covers replicas.
- **Not chosen.** Closing a connection whose node names its own address as the leader's. A new leader does that too until it has registered, and it would not protect an operator's requests.
- **Cost.** A few bytes in each welcome. Clients and nodes of 0.5.0 do not check. With TLS, a certificate that names only its own node refused the wrong one already.
- **Test.** `ReconnectTest.aNameThatLedToAnotherSeatIsDialledAgain` and `noSeatAnswersARequestThatWasMeantForAnother`; `RevocationTest.aNodeDoesNotConfirmForAnotherWhoseNameLeadsToIt`
