# In a storm, Artemis refused one right password

This is open. A device with the right password got CONNACK 5 in one of twelve rounds of `ConnectBenchmark 10000 1 ROUNDS hashed`, and in the one run of `ConnectBenchmark 50000 3 1 hashed` on eight crowded cores.

**What is known.** The second time it was a broker with the plugin, which logged AMQ222216 once for that user. So Twinlog had accepted the user, and Artemis's login then failed.
The login module's reason is logged only at the level DEBUG, by `ActiveMQJAASSecurityManager` or `SecurityStoreImpl`. Turning that on is the next step. It is not known which commit brought the fault.

**What did not show it.** The plugin was made to print each failure of its login module, and each login that missed the passwords in use. With the stock brokers left out, 40 rounds of 10,000 devices with 300 rounds of PBKDF2-SHA256 had no CONNACK 5.
Nor had two rounds of 50,000 on three brokers with Artemis's hash, though the first had 30,044 retries after CONNACK 3. The logs were read before each round, and had no such line.

By the code, a timeout alone cannot cause it, since `ConnectionLogins.roles` then uses the roles of the connection's own login.

**Test.** There is none. The benchmark prints the logs of the brokers that fail it.
