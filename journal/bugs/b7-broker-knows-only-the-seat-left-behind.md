# A broker that was given only the seat that a restore left behind never found the new cluster

- **Found by** an independent test with real brokers.
- **How it showed.** `connect` was n1, and n1, n2 and n3 were restored to n2, n3 and n4. After 71 s the broker still gave CONNACK 3.
- **Cause.** `Settings.after` chose among the addresses of `connect`, and a new client forgets the seats that the old one had learned.
- **Fix.** It also chooses among those seats. The same broker admitted devices after 20 s.
- **Test.** `SettingsTest.aBrokerGoesOnAtASeatThatItWasNotGiven`
- **Limit.** A broker that is restarted knows only `connect` again, so that must name a seat of the new cluster by then.
