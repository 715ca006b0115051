# One count with a long topic froze a majority

- **Who found it.** An independent test of the limits of 0.8.0.
- **How it showed.** A count by an index asked which of 90,000 filters match a topic of 65,000 bytes. Each node that ran it fell silent for ten seconds.
- **Cause.** Each `+` walked to the end of the topic's level. An entry of the index was charged only for its own bytes.
- **Fix.** The matcher notes once where its levels end, so no step reads more than sixteen bytes. The work is then in proportion to the keys, which are counted.
- **Cost.** A quarter of the topic's size, once a `+` has met a level of over eight bytes.
- **Test.** `SieveTest.aWildcardCostsNoMoreForALongLevel`
