# Aedes resumed a session that a clean start had ended

**How it showed.** A device stored a session on Aedes, made a clean start on another broker, and came back. If the agent's answer came after `timeoutMs`, or was lost with the socket, the device then got its old session.

**Cause.** The admission took the stale mark out of `mqtt_sessions`, and only its answer told the adapter. The adapter threw a late answer away, and never saw a lost one. The next admission found no mark.

**Fix.** The agent sends the event `staleSession`, and changes the record only once the socket has taken that line. The adapter remembers it until the ID's next admission.
The adapter's timeout now only refuses the client. The ID's turn lasts until the agent answers, so a late answer takes the usual path, and cannot pass the device's next admission.

Changing the record after the answer was not tried. A crash in between would have the next admission discard the new session, with its messages.

**Cost.** One line on the socket for each stale session. A broker whose sessions outlast its process can still die between the event and the discard, and then resumes the old session.

**Test.** `adapters/test/lost-answers.test.js`, with real agents and Aedes. Its cases of a late and a lost answer failed before the fix, and its control passed.
A clean start that is refused for its will failed too, until `Sessions` kept the refusing broker in the record.
