# Colocated brokers got no backup

An independent test of the clients found it. They logged `NotSerializableException`.

**Cause.** Artemis copies its configuration, plugins included, by serialization.

**Fix.** The plugin is serialized as its properties.

**Test.** `PluginLifeTest.aCopyOfTheConfigurationHasThePlugin`.
