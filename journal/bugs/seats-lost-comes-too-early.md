# `seats lost` failed just after a start, and was silent about the credentials

- **Found by** an independent test of consensus, and a review.
- **How it showed.** Given while rebooted nodes were starting, the command exited with 4, and a repeat worked. When it did work, it did not say that only root's token would from then on.
- **Cause.** A node decided once, on getting the order, whether disks were waiting for those seats. They begin to only after they are open and the seats have been silent for a while.
- **Fix.** It keeps looking for as long as it holds the order, whose 5 s then start again. If an era has begun, the answer names `twinlog credentials confirm`.
- **Test.** `RestoredFoldersTest.aSeatCanBeDeclaredLostAsSoonAsTheOthersHaveRebootedAndTheAnswerSaysWhatIsLeftToDo`
- **Cost.** A node that knows of no cluster refuses the order after 5 s, and not at once. A disk that takes longer than that to open still needs a repeat.
