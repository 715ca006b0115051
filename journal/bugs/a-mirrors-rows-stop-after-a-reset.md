# A mirror's rows stopped changing after a reset

- **Who found it.** An independent test of the watches of 0.8.0.
- **How it showed.** A program kept the collection that `rows()` gave. After a reset it never changed again, while `age()` was fresh.
- **Cause.** The collection was a view of one copy, and each listing makes a new one.
- **Fix.** Each pass asks the mirror for its copy, and so also throws when that is too old.
- **Cost.** One more object for each call.
- **Test.** `MirrorTest.aKeptCollectionFollowsThroughAReset`
