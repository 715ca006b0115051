# A node that gets SIGTERM while it starts exits with 143 (open while the JVM itself starts)

- **Found by** an independent test of the core.
- **How it showed.** A signal in about the first second gave 143, where the manual promises 0.
- **Cause.** `ServerCommand` began to handle signals only once `Server.start` had returned.
- **Fix.** The first thing that `main` does for `server` is to handle them, by an exit with 0. The systemd unit counts 143 as success.
- **Test.** `EarlyStopTest`. Its `aNodeThatIsStoppedWhileItsJvmStartsExitsWithZero` is expected to fail.
- **Cost.** None.
- **What is left.** Before `main`, no code of ours is in the process, and the node has touched nothing. A parent process could change the exit code, but SIGKILL to it would then leave the node running. That was not tried.
