# An ordinary answer got the names of a later rename

- **Found by** an independent test of the core.
- **How it showed.** A transaction put `a=1, b=2` and read `a=2, b=1`, while other clients made the two columns trade names and changed another table. That was 13 answers in 160,543, with no fault.
- **Cause.** A client names an answer's columns by the last schema that it was sent. A worker sent the node's newest schema unasked, even while answers from before it were still among its tasks.
- **Fix.** A worker offers only the schema whose announcement it has reached among those tasks (`Worker.announcedSchema`).
- **Test.** `SchemaOrderTest`. On processes the same load then had no wrong answer in 123,416.
- **Cost.** None.
- **The same kind.** [A deposed node](s9-a-deposed-node-sends-a-later-schema-first.md) had another way to send its schema first.
