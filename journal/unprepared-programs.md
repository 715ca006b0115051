# Programs that are sent whole

**Result.** A small transaction that is not prepared, such as `db.put`, runs two to three times as fast, and within a fifth of a prepared one (433a7cd).

## The problem

Every benchmark used prepared programs. A scratch driver, not kept, ran the other ways of using the client flat out, and the most obvious way was the slowest: 570,000 puts
a second, against 1,980,000 prepared. The loop spent 27% on compiling, 9% on weighing the program, and 28% waiting for a row that nothing had fetched ahead.

## The options

| Option | Expected | Why not |
| --- | --- | --- |
| Compile on the loop, but before the lookahead | 1.9 times, from the profile | Compiling stays on the thread that limits the cluster |
| Compile each call on its I/O thread | About twice | Each waiting call holds a plan, several times the memory that it borrowed |
| The client turns literals into arguments, and prepares the rest | 3 times, and fewer bytes | A literal of the wrong type fails a call even on a branch that is not taken, and an argument does not. The client cannot check that without the current schema |
| **The I/O thread does so, and calls of one shape share a plan** | 3 times | Chosen; the others were not built |

The shape includes each literal's type, and a plan is made only if the program compiles as it was sent. The call keeps its own program, and the loop compiles that
if the schema has changed. So the plan is only a cache. `InlineProgramsTest` fails without each of these rules.

## The figures

Nine nodes on 32 Zen 5 cores; eight clients with 400 calls open each; a million rows of about 130 B; uniform keys. The driver counted failures, of which there were none in the first run, and did not check
answers. 311b7be and the change ran alternately, twice, for 1.5 s each. Thousands a second:

| | Before | After |
| --- | --- | --- |
| Put, unordered table, prepared | 1,530; 1,725 | 1,936; 1,866 |
| The same, sent whole | 501; 513 | 1,488; 1,649 |
| Put, ordered table, prepared | 1,042; 1,147 | 1,143; 1,275 |
| The same, sent whole | 388; 481 | 892; 1,086 |
| Put with an index, prepared | 350; 402 | 421; 451 |
| The same, sent whole | 224; 244 | 377; 431 |
| Get on any node, prepared | 1,635; 1,733 | 2,550; 2,094 |
| The same, sent whole | 1,058; 1,116 | 2,034; 1,654 |
| Scan five rows by an index | 199; 215 | 251; 263 |

The first and third rows run unchanged code, so up to a fifth of any difference is noise. The reads gained because they had never been prebuilt or looked ahead for, on any node. The scan
now fetches its rows together (3bf00b5).

## What is left

An index's entries are not fetched ahead, and are 45% of an indexed put. Searching a tree twice, once to fetch it, saves only about a third of a cold search. A program of over 64 steps still compiles on the loop.
