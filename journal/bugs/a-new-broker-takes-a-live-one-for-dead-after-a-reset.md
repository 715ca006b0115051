# A broker that started just after a reset doubled a message of QoS 2

**How it showed.** A device moved to a broker that had started after a reset, before its old broker was back. Nobody asked that one for the receipts.

**Cause.** Only a broker that had seen the epoch change gave the others a lease's time to return.

**Fix.** That time counts from a broker's first sight of any epoch. Each broker also leaves a row with no lease, which says that it has been back in this epoch, so nobody waits for one that has died since.

**Cost.** In a broker's first three seconds, a device waits until their end if it comes from a broker of 0.7.0, or from one that has been dead since before the last reset.

**Test.** `SessionsTest.andAfterAResetForABrokerThatIsNotBackYet`.
