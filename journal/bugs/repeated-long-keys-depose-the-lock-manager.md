# Calls that repeated a long key deposed the lock manager

- **Who found it.** An independent test of the limits of 0.8.0.
- **How it showed.** A call got one absent row 9,990 times by a key of 2.5 KB. It took seconds, and its lock manager was taken for frozen.
- **Cause.** The sampler of `top` decoded and quoted keys until it had eight different ones, and so did that for every step. Nothing charges for that work.
- **Fix.** It shows the keys of the first 32 steps at most.
- **Cost.** `top` does not name a key that only later steps use.
- **Test.** `ActivityTest.onlyTheFirstStepsOfALongRunHaveTheirKeysShown`
