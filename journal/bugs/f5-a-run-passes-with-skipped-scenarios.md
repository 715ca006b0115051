# The fault runner passed a run in which it had skipped scenarios

- **Found by** a review of the fault runner.
- **How it showed.** With `--loopback`, or after a file named `end`, it printed "Passed" and exited with 0, even if no scenario had run.
- **Cause.** `Chronicle.passed` looked only for failures.
- **Fix.** Every result must be a pass.
- **Test.** `ChronicleTest`.
- **Cost.** Without namespaces, one must name scenarios that cut no links to get exit code 0.
