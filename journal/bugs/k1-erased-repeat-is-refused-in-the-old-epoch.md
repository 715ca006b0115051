# The repeat of an erased request was refused in the epoch that had committed it

**Found by** a recorded history of five nodes and a replica at f577cc4d.

**How it showed.** A keyed HTTP write to memory committed in epoch 5. A column that it named went, and a reset followed. A second later a replica refused the repeat as `no_such_column`, `not_applied`, in epoch 5.
The refusal was right in epoch 6, but beside the first answer it said that the write had never happened.

**Cause.** The error arose while the body was read, so the node gave it its own epoch, which was behind. The look-up that found no record had run in the new one.

**Fix.** The error takes the epoch that the client knows after the look-up.

**Test.** `KeyedCallTest.aRepeatThatNoLongerFitsIsRefusedInTheEpochThatErasedIt`. The race was not repeated on real processes.

**Cost.** The node's count of failed calls misses such an error.
