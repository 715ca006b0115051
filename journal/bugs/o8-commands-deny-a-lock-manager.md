# Commands denied a working lock manager

- **Found by** an independent test of the commands.
- **How it showed.** With a node that could not rejoin in `--connect`, a command said that there is no lock manager while the cluster committed.
- **Cause.** `Operator` believed the first status that it got.
- **Fix.** If that names none, it asks every seat.
- **Test.** `StrayNodeTest`
- **Cost.** Nothing.
