# A failed start leaked files

- **Found by** an independent test of the clients.
- **How it showed.** Each start of an embedded node whose port was taken left the files of its threads' selectors open.
- **Cause.** A selector is made with its `Loop` and closed by the loop's thread, which had never started.
- **Fix.** `Loop.close` starts that thread, which then only shuts down.
- **Test.** `LoopTest`
- **Cost.** Nothing.
