# A follower of 0.6.0 exits at its first gap after the upgrade

- **Found by** an independent test of the upgrade.
- **How it shows.** At feature level 6 it takes a full backup, and exits with "is of a newer release". So does each restart. Those backups are whole, and a follower of 0.7 goes on in the folder.
- **Cause.** It writes the cluster's level in the file's first line, and cannot read that line itself.
- **Open.** The fault is in the released command. A node could only tell it a false level, and 0.6.0 would then restore data of level 6. So the follower is upgraded before the nodes.
- **Test.** None in the project, since no change to it could make one pass.
