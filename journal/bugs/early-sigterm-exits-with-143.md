# A node that gets SIGTERM while it starts exits with 143 (open)

- **Found by** an independent test of the core.
- **How it showed.** A signal in about the first second gave 143, where the manual promises 0.
- **Cause.** `ServerCommand` begins to handle signals only once `Server.start` has returned. Until then the JVM's own handler ends the process.
- **Fix.** None was tried. An earlier handler would shorten that time, but could not cover the start of the JVM itself.
- **Test.** `EarlyStopTest`, which is expected to fail.
