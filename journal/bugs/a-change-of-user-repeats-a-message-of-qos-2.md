# On Redis, a message of QoS 2 arrived twice if its session went to another user

**Found by** an independent test of the fixes to Aedes.

**How it showed.** A device left before its PUBREL, and resumed its session as another user with a pattern for its ID. Its repeat of the message was published again.

**Cause.** [An unreleased message counts only under its session's stamp](an-ended-session-swallows-a-message-of-qos-2.md), and a new user brings a new stamp.

**Fix.** Such a session also keeps its first stamp, and its messages go by that.

**Cost.** One more write when a session first changes its user.

**Test.** "a message of QoS 2 arrives once …" in `adapters/test/aedes-on-redis.test.js`.
