# On small machines, faults that come close together make calls late (open)

- **Found by** the fault runner, in the [final check of 0.4.0](../final-check.md#findings-in-040).
- **How it showed.** Calls of the wave missed their deadline of 30 s. No answer was wrong.
- **Cause.** After a reset the wave's devices register again, on nodes that have just started and have compiled nothing. If the next fault comes before that backlog has drained, the waits add up.
- **Fixed so far.** [Rebooted followers depose no leader](f1-rebooted-followers-depose-the-leader.md), and a new lock manager is at speed sooner. One failover at 60,000 a second fails no call.
- **What is left.** The storm and the short plan were run on `bcb93712` with their rates, faults and deadline, with TLS and credentials, on one machine. Each of nine seats had three cores, and the wave and four recorders shared five. The plans of 0.4.0 had four cores a seat and sixteen for the load.

  | plan | result |
  | --- | --- |
  | Storm, 5,000 a second | 14,891 calls were late, all but 8 of them when two resets came 32 s apart. `verify` passed. The run was cut off before its histories were judged |
  | Short, 120,000 a second | So few cores carried only about 55,000 a second before any fault, and 24 million calls were late. None of 13.5 million answers was wrong, and the runner's history passed |

  The full plan was not run again.
- **Test.** None in the build, because the result depends on the machine's speed. The plans are not in the project. The nearest command is `./twinlog faults short --tls --rate 120000`, on 32 cores.
