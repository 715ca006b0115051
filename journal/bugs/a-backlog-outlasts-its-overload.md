# Calls stayed slow for seconds after an overload

**How it showed.** After an overload of twice the capacity, p99 stayed at 7 to 10 s for 11 s. In the simulator, eight seconds of it left a call of 6.4 s a second later.

**Cause.** The client shed its queue only once that held more than a whole timeout could serve. At twice the capacity and a timeout of 10 s, that takes ten seconds. A shorter overload left all of its backlog, and each new call waited behind it.

**Fix.** `LoadShedder` goes by the time in the queue, and the forecast from the rate of answers is gone. A queue is too long once it has grown for three seconds and its first call has waited for a twentieth of its timeout. A fifth was tried first: a client that had a worker to itself was only slightly overloaded, and kept 1.8 s of backlog.
Growth means a sixteenth more calls than answers, so callers that wait for their answers never cause it, however many they are.

**Cost.** A program that makes calls faster than the cluster runs them, for over three seconds and with no limit on how many are open, gets refusals sooner.

**Test.** `CollapseTest.allIsNormalASecondAfterAnOverloadOfTwiceThePeak`.

**What is left.** A slighter or shorter overload still leaves a backlog, which is served whole. The client cannot tell it from a burst or a short stall, whose calls would all succeed in time, and refusing those was a bug too. Serving the newest first would reorder a client's writes.
`CollapseTest.soItIsAfterAShortOne` is expected to fail.
