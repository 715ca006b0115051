# mayLoseOne counted a disk that was far behind

- **Found by** an independent test of the commands.
- **How it showed.** It was true while a returned node was 8,000 disk entries behind and still checked its disk.
- **Cause.** The status asked only whether a voter had caught up with the memory log.
- **Fix.** A voter counts once it has caught up with both logs, and its disk is confirmed.
- **Test.** `FailingDisksTest.aDiskThatIsFarBehindIsNoSpare`
- **Cost.** Nothing.
