# A resumed watch read its prefix by today's names

- **Found by** an independent test of the clients and watches.
- **How it showed.** Key columns were renamed, and the nodes restarted. A watch that named them as they were at `after` was refused. If two names had changed places, it followed other rows.
- **Cause.** A node whose memory did not reach that version answered with the present table. A question that no node answered within a second had the same effect.
- **Fix.** The node asks its table store, and says so if that has forgotten too. A node that cannot tell yet sends the client to another. If the names are forgotten and the prefix has several columns, the stream begins with a gap, and today's names hold.
- **Cost.** One more read when such a watch opens. It now fails as `unavailable` where it used to guess.
- **Test.** `ChangeLogTest.theNamesOfAKeyAreKnownAsTheyWereAfterAReset`

## Names that are forgotten

A prefix of one column can only mean the key's first, so it may have any name that is no longer in use (`ForgottenPrefixTest`).

The rest cannot be served. Take two histories of a key `a, b`. In one the two traded names after the reader's version, and in the other a third column was renamed and renamed back. Once the former definitions have gone, which their stated limit allows, both have the same state and get the same request, but it means different rows.
