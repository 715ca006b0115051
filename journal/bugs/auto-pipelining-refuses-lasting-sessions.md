# With auto-pipelining, Aedes on Redis refused every lasting session

- **Found by** an independent test of the fixes to brokers.
- **How it showed.** With `enableAutoPipelining`, each such CONNECT was refused as unavailable.
- **Cause.** The adapter finds the store's connection by watching a read. ioredis passes that read on to a pipeline, which was taken for the connection.
- **Fix.** The first receiver of the read counts.
- **Test.** "a session begins on a connection that pipelines by itself" in `adapters/test/redis.test.js`
