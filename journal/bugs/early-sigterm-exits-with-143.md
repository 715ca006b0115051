# A node that gets SIGTERM while it starts exits with 143

- **Found by** an independent test of the core.
- **How it showed.** A signal in about the first second gave 143, where the manual promises 0.
- **Cause.** `ServerCommand` began to handle signals only once `Server.start` had returned.
- **Fix.** The first thing that `main` does for `server` is to handle them, by an exit with 0. The systemd unit counts 143 as success.
- **Test.** `EarlyStopTest`.
- **Cost.** None.
- **A limit**, which [the manual](../../docs/deploying.md) states. Before `main`, no code of ours is in the process, and the node has touched nothing. On a busy machine that was the first 200 to 400 ms.
  The gap cannot be closed: until a program has run its first instructions, SIGTERM kills it, and that holds for a launcher too.
- **Failed attempts** to narrow it, each with a signal after 10 to 400 ms:
  - Starting with the signal blocked changed no exit code. The JVM unblocks it, and handles it itself before `main`.
  - Starting with it ignored lost it in all six tries, so the node ran on.
  - A parent process could change the exit code, but SIGKILL to it would leave the node running. That was not built.
