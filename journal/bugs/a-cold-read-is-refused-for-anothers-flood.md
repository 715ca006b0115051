# A client's few cold reads were refused for another's flood

- **How it showed.** While the wave caught up on 40 GB from a cold cache, a client with eight reads open got "too many reads are waiting for the disk" until nine of its 78 reads had run out of time.
- **Cause.** The refusal went by the length of the whole queue, although reads take turns in it by credential.
- **Fix.** A session with under eight calls waiting for the disk is not refused for the queue's length.
- **Cost.** Such a call waits until its deadline if the disk hangs, and thousands of small clients can make the queue longer than a second.
- **Test.** `DiskReadsTest.aFewColdReadsAreNotRefusedForAnotherClientsFlood`
