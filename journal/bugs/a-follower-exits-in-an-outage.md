# `backup --follow` exited if it was started in an outage

- **How it showed.** With no node running, the command exited with 4 after its timeout. A backup machine that booted before the seats was left without a follower.
- **Cause.** Its first call came before the loop that waits out errors.
- **Fix.** That call goes through the same loop, with its growing, random pauses. A wrong token still ends the command.
- **Cost.** A mistyped address gives a warning and a wait, not an exit.
- **Test.** `ContinuousBackupTest.aFollowerThatStartsInAnOutageWaitsAndRestoredRowsHaveTheTimeThatWasLeft`
