# Watches and planned stops failed behind a proxy

- **How it showed.** A watch behind nginx showed nothing. A rolling restart behind HAProxy left writes unanswered, and its default health check got 405.
- **Cause.** nginx buffers an answer unless it has `X-Accel-Buffering: no`. The port closed 20 ms after readiness fell, with requests on their way over kept connections. No route took `OPTIONS`.
- **Fix.** Watches have that header, and `OPTIONS /` answers as `/v1/ready`. After SIGTERM a node first drains: readiness fails, each answer closes its connection, and requests are served until none has come for a second, or for 7 s at most. HAProxy's defaults need three checks, 2 s apart. The drain comes before the node asks whether it can be spared, since that answer would grow old during it.
- **Cost.** A node that keeps getting HTTP requests stops 7 s later. One that gets none stops as soon as before. A node that waits to be spared now fails `/v1/ready` meanwhile.
- **Test.** `BehindProxyTest`. Behind a real HAProxy with its default check, all 23,026 writes of a rolling restart got 200, and the three stops took 5.6 to 7.3 s. A watch through a real nginx gave every line.
