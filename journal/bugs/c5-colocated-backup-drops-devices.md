# A colocated backup made a broker drop its devices in an outage

- **Found by** an independent test with real brokers.
- **How it showed.** A broker with 10 devices came to host colocated backups. With Twinlog paused, or after a new key, all 10 were dropped at their next PUBLISH (AMQ229031). With no backups, none was.
- **Cause.** The login module asked any of the JVM's plugins, and each knew only the logins that it had checked.
- **Fix.** The login module asks the plugin of the connection's own broker. A first fix asked the plugin that had run longest, which failed once that one stopped: with two real brokers in one JVM, a STOMP client of the second then got an error in an outage. A second shared the logins among all plugins, which [mixed clusters](brokers-of-one-jvm-share-logins.md).
- **Test.** `ClusteredBrokersTest.aLoginStaysInUseWhenAnotherBrokerOfItsJvmStops`, `PluginLifeTest.aConnectionIsLoggedInByItsOwnBrokerWhicheverOthersRun`, `PluginLifeTest.aLaterPluginDoesNotTakeOverTheLogins`
