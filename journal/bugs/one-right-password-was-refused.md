# In a storm, Artemis refused one right password

**How it showed.** A device with the right password got CONNACK 5 in one of twelve rounds of `ConnectBenchmark 10000 1 ROUNDS hashed`, and in the one run of `ConnectBenchmark 50000 3 1 hashed` on eight crowded cores.
The second time it was a broker with the plugin, which logged AMQ222216 once, for about its 13,000th device, and no timeout at all.

**Cause.** The JDK's `PasswordCallback` has a cleaner, which fills the password with spaces once the callback is unreachable. `getPassword` has no reachability fence, in JDK 17 or 25, and it was the login module's last use of the callback.
So if the allocation of the copy began a collection, the cleaner could blank the password before it was copied. The module then refused those spaces. In Artemis's own login, which follows the plugin's trial, nothing tried again.

The storm's reason was not logged, so this is inferred: it is the only fault that reading found to be enough by itself, and it repeats in the test. It repeated only in code of C1, which a broker on busy cores runs for a long time.

**Fix.** The module keeps the callback reachable until it has the password. Three other ways from a passing trouble to "not authorized" were found by reading, and closed:

| way | now |
| --- | --- |
| Artemis's own login fails just after the trial has passed | The CONNACK becomes "unavailable". A lasting denial is given by the next trial |
| The trial meets a cached denial, and another client sweeps the cache first. It tried again only if its own sweep had removed one | It always tries once more |
| The login is revoked, or the broker stops, during the trial | "Unavailable". This one has no test |

**Wrong guesses.** A timeout cannot cause it, since `ConnectionLogins.roles` then uses the roles of the connection's own login. Forty rounds of 10,000 devices and two of 50,000, with each failure of the module printed, showed none.

**Cost.** A client that another module refuses without caching it is checked twice.

**Test.** `TwinlogLoginModuleTest` logs in with long passwords in a small heap. Without the fix, 151 of 400 were changed. `FleetRulesTest.aPassingFailureOfArtemissLoginIsNoVerdictOnTheUser` fails the trial, and then the second login.
