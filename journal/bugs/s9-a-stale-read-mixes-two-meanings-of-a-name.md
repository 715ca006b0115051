# A stale read mixed two meanings of one name

- **Found by** a review, after an independent check counted stale reads with later names.
- **How it showed.** A name had passed to another column, and a node had not heard of it. A stale read that expected `count` to be 1 succeeded there, and its row said that `count` was 100.
- **Cause.** The node ran the program by its own names, and the client showed the rows by the later ones that it knew. That is right while the program uses no name that has moved, and programs of 0.4.0 rely on it to read a renamed or added column from any node.
- **Fix.** If the program uses such a name, the rows have the names of their version (`MovedNames`). The manual now states both rules.
- **Test.** `ChangeTableTest.unlessThatNodeTookOneOfItsNamesForAnotherColumn`.
- **Cost.** A stale read from a node whose schema is older than the client's compares the program's tables in both.
