# A schema that was wrong before it was sealed spread to every node

- **Found by** a review of [the seal](a-reset-spreads-a-wrong-schema.md).
- **How it showed.** A seat's schema went wrong under 0.6.0, and 0.7.0 sealed it as it was. If that seat led first after a reset, every node served its schema, also after `verify` had rebuilt the seat. The move to level 7 edits old tables, which would have written it to every disk.
- **Cause.** Nothing compared the schema in use with the stored ones.
- **Fix.** Each seat does, whenever either changes (`SchemaCheck`). One that finds a difference asks for a full comparison, and holds the feature level. That rebuilds the wrong disk.
  If the schema in use is the wrong one, a lock manager whose disk has passed replaces it by an ordinary edit (`SchemaRepair`). It needs no new message, so it works at level 6.
- **A change meanwhile.** At first, a change of that very table before the comparison had ended was made from the wrong definition, and was then the same on every disk. It seemed that only a full comparison before each epoch's first edit could prevent that, since a seat of 0.7.0 checks nothing.
  But every seat answers a question for rows of its table store, and the schema is such rows. So a lock manager reads them from the seats (`SchemaPoll`), and refuses every change of a schema from below level 7 until a majority stores the one in use and no seat that answered stores another.
  Clients retry that refusal. The migration to level 7 is such a change, so a migrated schema has passed and needs no poll.
- **Rejected.** A full comparison before every rise of the level would read all rows to check a few kilobytes, and would leave the wrong schema in use. A vote before a reset's first registration would not help a cluster that has published it already.
- **Cost.** One comparison of two lists of shared objects for each change of the schema. Below level 7, a node's first term as lock manager begins with one round trip in which the schema cannot change, or up to 1.5 s if a seat in reach does not answer.
- **Calls ran under it meanwhile**, which 0.8 took for a limit. From 0.9 a lock manager withholds its tables until a second disk is known to store the schema in use, and a seat whose disk stores another withholds its own. At level 6 that adds a round trip to a reset. `WrongSchemaTest.noCallRunsUnderItMeanwhile`
- **It was still described**, and stale reads used it on a replica, or on the wrong seat once that had lost the lead. Now every node polls the seats, and withholds its tables until a majority stores the schema in use. The lock manager withholds the definitions too.
  That replaced the rule by which a follower's own disk was a witness, since after a restart it cannot know that the schema did not come from there. At level 6 a node's start now takes one more round trip, and a majority in reach.
  The first try stopped the cluster: a node that withheld its disk tables also withheld its stored schema, so nobody answered a poll. `WrongSchemaTest.norIsItDescribedMeanwhile` and `norDoesAReplicaServeUnderIt`
- **Errors still came from it**, as an independent test found with one of three seats away. A true definition got `already_defined`, the wrong one succeeded, and a write or an index of a true column got `no_such_column`. Only rows and the description were withheld, and those answers come before either.
  Now the same check comes before a program with any step is compiled, and before every change of the schema that a client asks for. It costs one read of a flag for each compilation. `WrongSchemaTest.norIsATrueDefinitionRefusedByIt`, `norAnIndexOfATrueColumn` and `norAWriteOfATrueColumn`
- **Open.** A session is still sent that schema unasked, so `lastKnownSchema()` shows it until the repair. By reading, a watch also looks up its table and prefix there, so a wrong table name or type of key would end it.
  Holding the schema back changes what every answer may assume of its session, and was not tried. `WrongSchemaTest.norIsItSentToAClientUnasked` is expected to fail.
- **Older nodes.** One that still runs 0.7.0 asks nobody, and nothing can change that.
- **Test.** `WrongSchemaTest`
