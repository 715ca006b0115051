# In a storm, Artemis refused one right password

This is open. A device with the right password got CONNACK 5 in one of twelve rounds of `ConnectBenchmark 10000 1 ROUNDS hashed`, and in the one run of `ConnectBenchmark 50000 3 1 hashed` on eight crowded cores.

**What is known.** The second time it was a broker with the plugin, which logged AMQ222216 once for that user. So Twinlog had accepted the user, and Artemis's login then failed.
The login module's reason is logged only at the level DEBUG, by `ActiveMQJAASSecurityManager` or `SecurityStoreImpl`. Turning that on is the next step. It is not known which commit brought the fault.

**Test.** There is none. The benchmark prints the logs of the brokers that fail it.
