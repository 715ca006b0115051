# A late answer's names are not known if no node gives them (open)

- **Found by** an independent test of the core, and a review.
- **How it shows.** An answer is lost while the schema changes, and comes later.
  - If the deadline passes before a node has given the former names, the row has the later ones, and so lacks a column that was dropped. If a name may have passed to another column, reading it throws.
  - At feature level 3, and across the start of an era, no node can give them. If two columns traded names before the commit and traded back after it, all unheard by the client, each value is read under the other's name.
- **Cause.** An outcome is kept without its tables, and a table does not say when it last changed.
- **Why it stays.** The look-up cannot go on, since a call ends by its deadline. Sending definitions with each late answer [was rejected](s9-a-lost-answer-is-unreadable.md). Nodes of 0.4.0 keep no former names, and an era's jump hides how many changes there were.
  So the client sees the same two schemas as after harmless changes, and the only safe rule is to throw for all of those. That would break programs of 0.4.0, and every lost answer with rows in a new era.
- **Test.** `ChangeTableTest`: `andThoughNoneDoesUntilItsDeadline` and `norIsOneAtFeatureLevelThree`, which are expected to fail. The case of an era is from the code alone.
