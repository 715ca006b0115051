# SIGTERM cut a long HTTP answer short

- **Found by** an independent test of the clients and watches.
- **How it showed.** An answer of 12 MB broke off about a second after the signal, though a request has 5 s.
- **Cause.** `RequestDispatcher` counted a request as answered once its answer began.
- **Fix.** It counts until the answer has left, or its connection has closed.
- **Cost.** A reader that has stopped can delay a stop by those 5 s.
- **Test.** `HttpConnectionTest`
