# Artemis seemed to lose its sessions in a kill

**How it showed.** A test killed a broker with SIGKILL and started it again, and no device found its session. It did so with 0.7.0 too.

**Cause.** Neither Artemis nor the plugin, as far as it could be repeated. A launcher for tests made its broker with `ActiveMQServers.newActiveMQServer(…, false)`. That last argument switches persistence off, whatever `broker.xml` says.
The first report did not name its launcher, so that it was this one is inferred.

| Artemis 2.58 with a journal on NIO, 20 lasting sessions, SIGKILL | sessions found | queued messages found |
| --- | --- | --- |
| With the plugin, by that launcher | 0 in each of three runs | 0 of 10 |
| With the plugin and persistence | 20 in each of three runs | 10 of 10 |
| With persistence and no plugin | 20 in each of three runs | Not tried |

In two runs of each three, the kill came straight after the last acknowledgement.
