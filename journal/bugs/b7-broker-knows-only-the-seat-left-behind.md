# A broker that was given only the seat that a restore left behind never finds the new cluster (open)

- **Found by** an independent test with real brokers.
- **How it showed.** `connect` was n1, and n1, n2 and n3 were restored to n2, n3 and n4. After 71 s the broker still gave CONNACK 3.
- **Cause.** `Settings.after` chooses among the addresses of `connect`, and a new client forgets the seats that the old one had learned. No fix was tried.
- **Test.** `SettingsTest.aBrokerGoesOnAtASeatThatItWasNotGiven`, which is expected to fail.
