# A node that got SIGTERM while it started exited with 143

- **Found by** an independent test of the core.
- **How it showed.** A signal in about the first second gave 143, where the manual promises 0.
- **Cause.** `ServerCommand` began to handle signals only once `Server.start` had returned.
- **Fix.** The first thing that `main` does for `server` is to handle them, by an exit with 0.
- **Test.** `EarlyStopTest`
- **Cost.** None.
- **What is left.** The JVM's own handler still answers during its start, before any code of ours has run.
