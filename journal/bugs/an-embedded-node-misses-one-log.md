# After quick restarts, an embedded node follows only one log (open)

- **Found by** an independent test of embedding.
- **How it showed.** Three nodes in one JVM: close n3, close n2, start n2, kill n1, start n1, close n2, start n3, close n3, start n2, start n3. In 7 of about 100 rounds one node then stayed unready for the 15 to 25 s that it was watched, with "no leader" for one log. It followed the other log, and writes committed on the two other nodes. Each case followed a kill, and a start that had returned before its address was free. Before such starts returned, these orders hung in `start`.
- **Cause.** Not known. One of the leader's connections may still lead to the ended node. Accepted sockets were seen in CLOSE-WAIT, but lifelines stay so by design.
- **Fix.** None was tried.
- **Test.** None, since no order shows it every time.
