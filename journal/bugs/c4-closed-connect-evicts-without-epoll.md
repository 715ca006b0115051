# Without epoll, a CONNECT whose socket had closed evicted the device's next connection

- **Found by** an independent test with real brokers.
- **How it showed.** With `useEpoll=false` and a broker paused for 0.5 s, devices sent a CONNECT and three PUBLISHes, closed, and connected elsewhere. 20 of 20 were evicted, and no ID had an owner. With two PUBLISHes, or with epoll, none was.
- **Cause.** At three held packets `Turnstile` stopped reading, so NIO did not see the close, and the client was admitted.
- **Fix.** Once the user is accepted, `HeldPackets.catchUp` reads until a poll of the socket brings nothing, and only then is the ID asked for. A larger limit on held packets would only have moved the bug. With real brokers, and 3, 50 or 200 packets of up to 4,000 bytes, 20 of 20 were evicted before, and none after.
- **Test.** `ClusteredBrokersTest.withoutEpollAClientThatHasLeftBehindManyPacketsDisplacesNobody`
- **Cost.** Each CONNECT takes one more round of its event loop. What it reads is held, [within a limit](backlogs-fill-a-brokers-memory.md).
