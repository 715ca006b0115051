# A broker that was behind missed a change of a user that had been undone

**How it showed.** A broker was paused or cut off while a user lost a role, a password, its tenant or a client ID, and got it back. The user's connections stayed. If the broker's watch had a gap, that held for a disabling too.

**Cause.** Only news of a disabling or a deletion revoked. All other news, and a gap, merely had the present row read.

**Fix.** Each `UserLoss` that the watch brings ends the logins from before it, as it would a resumption. After a gap, `UserHistory` reads the missing losses from the change log. If that lacks them too, every login from before ends.

**Cost.** Devices must connect again after a gap that the log cannot fill: their broker was cut off for longer than it lasts, the table of users was replaced, or the cluster was restored. [An era no longer counts](an-era-closed-every-device.md).

**Test.** `UndoneChangesTest`.
