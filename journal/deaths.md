# Evidence of a death

Release 0.2 counted a seat as lost once its host had refused connections for ten seconds. A firewall that rejected connections to a running
node, while one other node restarted, emptied the memory tables. A setting turned the rule off, but the default was wrong. The refusal was
also recognised by its English text, so under `LANGUAGE=de` the rule never applied at all.

The simulator had never shown this, because its hosts refused only when no process ran. It first learned rejecting firewalls and proxies, and
the first scripts of `DeathsTest` ran against the old rule. All six with a firewall or a proxy ended in a reset with a majority up. A killed majority
took 10.3 simulated seconds to reset.

## What shows that a process has ended

| option | verdict |
| --- | --- |
| Refusals, unless the node is also heard | Fails as soon as the firewall rejects both ways |
| Nothing: wait for restarts, or for the operator | Safe, but five killed processes of which one returns would need an operator |
| A FIN on an idle connection | A proxy's death sends one too |
| The same, if both ends saw the same addresses and ports | The starting design. A proxy can keep both: behind HAProxy with `source 0.0.0.0 usesrc client`, the two nodes listed the same five ports |
| **The same, and a second idle connection that is reset at that moment** | Chosen. The process sets `SO_LINGER` to zero on the second alone, which nothing on the path can see. A proxy ends both alike |
| The two connections, without comparing addresses | Would work through address translation. But behind a service router they may pass two proxies that end in different ways. Safety came first, so such a cluster waits for the command |

The watched process must never send a FIN itself, or a FIN forged towards it would come back as a real one. So its own closes are resets. The
connections live on the node's loop, whose end closes them as the kernel would. That covers a node inside a JVM that lives on. TLS changes
none of this, since the watcher looks at the socket ahead of the TLS handler.

On real processes with TLS, killing that HAProxy and restarting a second node gave a wait that named the seat, and no reset.

## A death is not a vacancy

The starting design said that one witness is enough. That is true of the death, and not of the seat. A refusal was about the present, and a
death is about the past: the seat may have a successor. Three nodes can watch four processes die through old connections, while a firewall
hides the four that replace them. If two more then restart, the three count six lost seats while seven are up.
`deathsThatWereMadeGoodOutOfSightCauseNoReset` plays this, and resets if the check below is taken out.

| option | verdict |
| --- | --- |
| Record each admitted process in the disk log | Exact in every case. But a restarted node could not regain its memory vote while the disks are full or hung, which is when operators restart nodes. Not built |
| Delay each admission by some seconds, unless every voter has heard of it | Rests on clocks, and slows every rejoin while a node is down. Not built |
| **Ask the surviving voters whether they know of a change** | Chosen. It needs no new state and no clock |

A successor needs a majority of the old voters, and its predecessor is dead by then. So four survivors of nine that know of no change rule one out.

The cost is that six killed processes, of which two return, now wait for three more or for `seats lost`. Release 0.2 reset after ten
seconds. The three survivors cannot tell that case from the one above. The record in the disk log would close this gap, at the price named in the table.

The first version let a node vouch only for settled voters, and three scripts then waited for ever. The surviving leader had
appended a joint configuration for the returning process, while it still took the dead for responsive. Now a node also reports a change that
is under way, and the returning process's own word shows that the change was never completed.

## Measured

`twinlog faults power-loss-some-return --nodes 9 --rate 500 --recorded-rate 100 --devices 5000 --users 1000` kills five nodes and starts one a second
later. The two builds ran alternately on one busy machine, so the figures show only the size of the change.

| build | longest time with no commit, s |
| --- | --- |
| 0.2.0 | 10.6, 10.8, 10.5 |
| With lifelines | 3.0, 3.7, 2.8 |

In the simulator, where a process starts at once, the reset takes 0.9 s. Nearly all of that is the pause in which a later beacon would void the death.

Each of these changes made a test fail: no comparison of addresses, no second connection, no voiding, and no check for a successor. Taking any end of a
lifeline for a death also fails the fixed random seeds, with "reset without cause".

## New addresses

A JVM repeats the answer for a host name for 30 seconds, and only a setting of the whole JVM changes that. `twinlog server` makes that setting. The client cannot.

| option for the client | verdict |
| --- | --- |
| Vary the case of the name's letters, to miss the cache | A name such as `n1` has two spellings |
| A DNS library, or JNDI | A large dependency, or no `/etc/hosts` and no search list. Neither follows `nsswitch.conf` |
| Call `getaddrinfo` directly | Needs Java 22, and the client runs on 17 |
| **Run `getent` when a name is needed again** | Chosen. It is the system's own resolver, and runs about four times a second for a name that is being retried |

Only the last was built. In `new-addresses`, five nodes each restarted at a new address. The slowest was ready 2.8 s after its start, and the longest time with no commit was 345 ms.

## The rules as built in 0.4.0

### Evidence of a death

Each node keeps a **lifeline** to every other seat's process: two TCP connections that carry nothing after their hello (`DeathWatch`,
`transport.Lifeline`). The watched process sets them up so that its kernel, at its death, closes the first with a FIN and resets the
second. While it lives, it only ever resets them. A node that is closed inside a running JVM ends them in the same way, after its last step.

| what ends a lifeline | why it is not taken for a death |
| --- | --- |
| A firewall, a rebooted host, or a timeout | The first connection gets no FIN |
| A proxy or a service router | The two ends saw different addresses or ports |
| A proxy that keeps the caller's address and port | It ends both connections alike |
| Anything else | A later beacon of the process voids the death. A witness waits 800 ms for one, and a death does not count while any node hears the process |

Beacons carry each node's `Testimony`: the voters in its memory log, and which of them it saw die. One witness is enough for a death.
But the seat may have a successor that no witness has heard of, so the disk leader must also rule that out (`Vacancies`). It takes a majority
of the voters to admit one, and the dead voter is not among them. So there is none if enough voters say, after the deaths, that
they know of no such change: four of nine, two of five, or one of three.
