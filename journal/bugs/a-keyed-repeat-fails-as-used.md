# A keyed request can fail with "the request's key has been used" (open)

**How it showed.** Seed 322679000004593 fails on 1be3f094. Copies of one keyed request were under way through two resets about a second apart. One ended as `aborted`, with words that are meant only for the client itself.

**Cause, by reading.** A try that finds the key's record looks that record up, and runs again if it has gone. `KeyedCall.Run.explain` allows that only once, since a program may abort with the same words. If another copy commits again, and another reset erases that record too, the abort is taken for the program's own and kept as the key's answer.

**Fix.** None yet. The client should run again whenever the epoch has changed since the abort.

**Test.** Only that seed.
