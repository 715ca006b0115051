# Plans copied parts of the schema

- **Found by:** an independent test of load.
- **How it showed:** A few hundred small programs on a table with added or dropped columns stopped the nodes.
- **Cause:** Each plan encoded its tables' defaults again, each index scan did so too, and each write kept an object for every dropped column. A plan's weight knew only the program.
- **Fix:** A `Table` encodes its defaults once. A write keeps only the columns that it names. The weight counts indexes and hints, the shared plans go by it, and a worker loads no more calls once their plans take 512 KiB.
- **Test:** `HeapTest.plansShareTheDefaultsOfTheirTable`, `scansShareTheDefaultsOfTheirIndex` and `aPlanKeepsNothingForDroppedColumns`
