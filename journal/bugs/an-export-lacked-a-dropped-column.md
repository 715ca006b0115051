# An export lacked a column that was dropped later

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** `standby export` left out values that the new site still had a column for.

**Cause.** It named every row by the old site's last schema.

**Fix.** It begins with the tables as they were at the last shared commit, and follows the edits from there. A row with values that it cannot name is written as a list.

**Test.** `SitePairingTest`.
