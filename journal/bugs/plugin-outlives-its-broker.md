# The plugin outlived its broker

An independent test of the clients found it. A later broker in the same JVM checked logins through the stopped one's client.

**Cause.** An ordinary stop calls `shutdown`, and the plugin heard only `stop`.

**Fix.** It hears both.

**Test.** `PluginLifeTest.thePluginEndsWithItsBroker`.
