# A node as a library

## The problem

A node assumed that it owned its process. A bug ended the JVM, a stop left the stores open, and the rehearsal's toy elections stayed out of the log only because the
command had replaced standard error. An application can give it none of that.

## What was chosen

- **A thread group hears of bugs.** The node starts on a thread in a group of its own, and every thread that it starts joins that group. The other way was to pass a
  handler to each pool, which the next pool would forget. The thread of the application's clients is left outside, since a callback's error is not the node's.
  Errors inside one connection's handlers close only that connection, as they do in a process.
- **The loop stops before any socket closes.** Other nodes take the orderly close of a lifeline as proof that this one will never answer again. In a process the kernel
  guarantees that order. The first `close` freed parts in the reverse order of their making, which closed the seat's port while the loop still ran. We found that by reading.
- **One set of rules for settings.** They moved from the command to a builder, and their messages still name the flags.
- **The rehearsal mutes its own thread**, in a logger that wraps whichever backend there is.

## What went wrong

A second start on the same folder in one JVM was refused, but closing its file would have dropped the first node's lock, since such locks belong to the process. The folders that are
open in a JVM are now listed there too.

Starting and closing 22 nodes, each with 24 MiB of rows, took the memory beside the heap from 129 to 276 MiB, which looked like a leak. With `MALLOC_ARENA_MAX=1` and a fixed threshold for mapping, it rose from 106 to 137 MiB in
seven lives and then stayed there. The C library keeps freed memory in an arena for each of many threads.

An application has no launcher to set those variables. These are the resident MiB of a process with a heap of 256 MiB, in one run each of 100 lives:

| option | after 2 lives | after 100 |
| --- | --- | --- |
| Nothing | 425 | 694 |
| `malloc_trim` after each life, which leaves the top of every arena but the first | 427 | 606 |
| The launcher's variables | 413 | 443 |
| **`mallopt` for the two thresholds when a node ends, then `malloc_trim`** | 412 | 427 |

The thresholds hold for the whole process. So they are set only when a node ends, which most applications see once, and never over the user's own. The test now runs with no variables.
