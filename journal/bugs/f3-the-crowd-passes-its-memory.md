# The crowd once took a node past its memory

- **Found by:** `CrowdTest`, in a build on 32 cores.
- **How it showed:** A node of `1g` had more than 1,024 MiB resident.
- **Cause:** The process's share left out the compilers' working memory, and socket buffers were larger. [The entry on the budget](../counted-budget.md#the-share-was-too-small) has the measurements.
- **Fix:** The share rose to 368 MiB before 0.4.0 was released. Nothing was changed since.
- **Test:** `CrowdTest`. It did not show again in eight runs of 20 to 60 s on eight busy cores, four of them with the JVM told of 32. The fullest node had 908 MiB of `1g`, 1,908 of `2g`, and 742 of `896m`.
- **Cost:** [Less room for tables](f4-less-room-for-tables.md).
- **Not solved, or tried in vain:** Three of the four runs that feigned 32 cores failed the check for an unharmed cluster. The one that was looked into had seen two elections. The form that takes half an hour was not run.
- **A test of those elections:** None can be expected to fail: it showed only on crowded cores, and no trigger is known.
