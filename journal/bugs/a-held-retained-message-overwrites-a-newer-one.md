# A held retained message overwrites a newer one

**Open.** Found by an independent test of the fixes to Aedes.

**How it shows.** After an agent's pause, a departed device's retained message can overwrite its newer one.

**Cause, by reading.** It is published only once its CONNECT has been judged.

No fix has been tried, and it has no test yet.
