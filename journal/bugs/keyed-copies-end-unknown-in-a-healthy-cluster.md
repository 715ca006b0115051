# Copies of keyed calls ended as unknown in a healthy cluster

- **Who found it.** [A rerun](../whole-check-0.6.md) of an independent test of keyed requests, and [a recorded check of 0.8.0](../recorded-check-0.8.md#finds-of-the-second-check). A third test made it repeat.
- **How it showed.** Three clients each sent the same 50,000 keyed writes at once, and 8,563 got `unknown_outcome`. Later, one client that sent copies faster than they were answered got that after 1 s of its 10.
- **A wrong guess.** The first run kept no messages, and three more passed. We took it that the burst had outlasted its deadline.
- **Cause.** A copy looks its record up in a second call. The client shed that call as it does any other in an overload, and a look-up that failed was final.
- **Fix.** `Asking.insisting` makes the look-up again, after growing random pauses, until the deadline. So it does the note of a version.
- **Cost.** In an overload such a copy now takes up to its whole timeout. One whose deadline passes is still unknown.
- **Test.** `KeyedDeadlineTest.aLookUpThatIsRefusedIsMadeAgainWhileThereIsTime`
