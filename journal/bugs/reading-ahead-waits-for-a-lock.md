# A transaction waited for a locked row that it never asked for

- **Found by** reading the code, and shown in the simulator. No release had it.
- **How it showed.** A client had learned that a link is usually followed by the row that it names. Another transaction locked that row. A second or third attempt that wanted only the link then waited for as long as that lock was held.
- **Cause.** Under locks the row that was read ahead was locked too. So the attempt waited for an older holder, and could take the locks of a younger one.
- **Fix.** Nothing that is read ahead is locked. An attempt that locks everything no longer reads ahead. One that locks only a contended row sends a new kind of part, which locks one step and may not write. Its commit checks the rest, as it did before. Below feature level 5 it does not read ahead either.
- **Cost.** A third attempt makes as many trips as in 0.5.0. The new part more than pays for that, since it also lets [earlier reads be checked at the grant](../blocking-code.md#checks-at-the-grant).
- **Not built.** Giving the joined read half of the time, as is done for a disk that hangs, would have kept the wait.
- **Test.** `ReadAheadTest.norDoesAnothersLock`. Without the fix its three cases with locks failed, and the one without passed. `LastPartTest` has the refusal of a write.
