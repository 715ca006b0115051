# A colocated backup made a broker drop its devices in an outage

- **Found by** an independent test with real brokers.
- **How it showed.** A broker with 10 devices came to host colocated backups. With Twinlog paused, or after a new key, all 10 were dropped at their next PUBLISH (AMQ229031). With no backups, none was.
- **Cause.** The login module asked any of the JVM's plugins, in the order of their identity hashes. A backup's plugin knows none of the logins in use.
- **Fix.** It asks the plugin that has run longest. If that one stops while other brokers of the JVM go on, the next may still not know their logins (from reading the code). One repeat of the outage with real brokers lost no message; the new key was not tried again.
- **Test.** `PluginLifeTest.aLaterPluginDoesNotTakeOverTheLogins`
