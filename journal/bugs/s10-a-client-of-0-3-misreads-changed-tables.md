# A client of 0.3.0 misread changed tables, and mislabelled backups

**Found by** independent tests of the commands.

**How it showed.** It read a dropped column and wrote the new one of that name, and its import wiped added columns. Its `backup` marked a file of level 3 as level 2, from which 0.3.0 then served wrong rows.

**Cause.** Protocol 2 knows no changed tables, and the client writes a backup's level.

**Fix.** From feature level 3 on, a node refuses a client whose highest protocol is 2, and closes those that are connected when the level rises. Below that level such clients are right, and are served. A backup that the old command took from a node of 0.4.0 keeps its wrong mark, and this release still opens it.

**Test.** `ProtocolVersionTest`, `RisingLevelTest` and `scripts/test-upgrade`.

**Cost.** Clients and commands of 0.3.0 must be upgraded before the nodes.
