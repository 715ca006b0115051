# An adapter that ended its input could lose its answers

**Fixed.**

- **Found by** a run of CI, in `AgentTest.moreRequestsThanMayBeOpenAreAllAnsweredBeforeTheSocketCloses`.
- **How it showed.** The agent closed the socket in the middle of an answer, and logged that `epoll_ctl` had failed.
- **Cause.** The agent stops reading at 4,096 open requests. If the input ends meanwhile, Netty reads the rest, and takes the socket out of its epoll set. Reading again then throws.
- **Fix.** `AdapterLink.pace` leaves such a socket alone. It costs nothing.
- **Test.** `AgentTest.soTheyAreIfTheInputEndsWhileTheMostAreOpen`.
