# An imported blank password let anybody in

**Found by** an independent test of the imports.

**How it showed.** RabbitMQ and Mosquitto refuse a user that was made with an empty password. After `users import`, anybody logged in as it, even as an administrator.

**Cause.** Those brokers store a hash of the empty text, and refuse it at the login. Twinlog copied the hash, and accepted it. PBKDF2 and bcrypt also take NUL bytes for the same text.

**Fix.** Such a hash accepts nothing, which covers the rows that are already stored. The import leaves it out, unless it is too slow to try.

**Cost.** The import computes one more hash for each user, on all cores.

**Test.** `BlankPasswordsTest`, and `UsersCommandTest.aBlankPasswordIsImportedAsNone`.
