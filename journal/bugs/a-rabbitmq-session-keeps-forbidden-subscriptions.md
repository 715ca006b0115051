# On RabbitMQ, a session kept subscriptions that its user could not have

**How it showed.** A device got a forbidden topic for up to ten minutes, until the next sweep, if:

- its user had taken the session from another, by a pattern;
- its user had lost the topic while it was disabled; or
- it had repeated its SUBSCRIBE while the permission was removed.

A subscription to the topic `/` or `//` could not be named in a path of the management interface at all.

**Cause.** Only a loss began a sweep, and a takeover is none. The sweep passed over disabled users, and ran before the connections were closed, while RabbitMQ still had their answers.

**Fix.** Each login removes from its session what its user may not have, before the CONNACK. The sweep judges a disabled user by what it would have if it were enabled. It begins once the closed connections have gone: on 4.2.5, one that had only been told to close still bound again.

**Cost.** The login's look at its session, which [it needs anyway](../ending-rights.md#whose-session-it-is). After a closing, the sweep and that user's logins wait for up to 2 s.

**Test.** "so does one whose user is disabled", "a session's new user gets only …" and "a device cannot keep a subscription by repeating it …" in `rabbitmq.test.js`.
