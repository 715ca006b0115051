# Without epoll, a CONNECT whose socket has closed evicts the device's next connection (open)

- **Found by** an independent test with real brokers.
- **How it showed.** With `useEpoll=false` and a broker paused for 0.5 s, devices sent a CONNECT and three PUBLISHes, closed, and connected elsewhere. 20 of 20 were evicted, and no ID had an owner. With two PUBLISHes, or with epoll, none was.
- **Cause.** From reading the code: at three held packets `Turnstile` stops reading, so NIO does not see the close, and the client is admitted.
- **Fix.** None.
- **Test.** None was written.
