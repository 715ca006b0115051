# The new kinds of watch broke promises that plain ones kept

An independent test of the watches of 0.8.0 found these. Each kind had tests of its own, and none had those of the plain watch.
`EveryWatchTest` now puts every kind, in memory and on disk, through the same cases. Each of these failed there before its fix. The fixes cost nothing.

| how it showed | cause | fix |
| --- | --- | --- |
| A watch with the present rows skipped the changes before a drop in silence | It kept its gap for the first page of the next listing, which never came | A listing that meets the drop tells of a gap first |
| On a disk table it told of a reset before the gap, so a reader that resumed there missed the gap | The wrong order | The gap comes first |
| It ended for good at a gap, if a column of the key had been renamed | It listed again under the old names | It makes its scan anew from the slots of the columns |
| `listAndWatch` hung for ever on text with half a character | The exception went to the thread's handler, and nothing completed the future | `Watch.guard` refuses the watch |
| `dropped` had the version before the drop | Neither that feed nor the one of several memory tables passed it on | Both do |
| A watch by topic that resumed after a drop got `no_such_table`, and not its last changes | It needed today's table | It asks for the table as it was |
