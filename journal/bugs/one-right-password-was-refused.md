# In a storm, Artemis refused one right password

This is open, and may not be the plugin's fault. In one of twelve rounds of `ConnectBenchmark 10000 1 ROUNDS hashed`, a device got CONNACK 5. The benchmark stopped there, and did not say whether the stock broker or the one with the plugin had answered.

**What is known.** A hash that the plugin finds wrong gives 4, and a timeout gives 3. With the plugin, 5 would need Artemis's own login to fail after Twinlog had accepted the user. Stock Artemis gives 5 for any failed login. Reading both found no cause.

**Test.** There is none. The benchmark now prints the name and the log of a broker that fails it.
