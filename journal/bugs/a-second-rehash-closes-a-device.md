# Two rehashes within a second closed devices with the right password

**Found by** an independent test of the brokers.

**How it showed.** A user's hash was replaced twice, 0.95 s apart, by others of the same password.

**Cause.** The first one's timer judged the second one's check.

**Fix.** Each timer belongs to one rehash.

**Cost.** None.

**Test.** `LoginsTest.theDeadlineOfOneRehashDoesNotJudgeTheNext`.
