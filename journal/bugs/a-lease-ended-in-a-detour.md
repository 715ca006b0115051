# A lease ended in `detour`, and a node was slow in `new-addresses`

**Not reproduced.**

**Found by** the fault runner, with seed 55875858004455, at 10,000 transactions a second on crowded cores.

**How it showed.** A lease of 3 s ended in `detour`, and one fell in doubt in another run. In `new-addresses` a node took over 20 s to be ready.

**Tried.** Each ran once more on eight shared cores, with other seeds and lower rates. `detour` passed at 500 a second with TLS, and `new-addresses` at 1,000 without, where the slowest node was ready in 5.4 s.

**Cause.** Not known.

**Test.** None can be expected to fail: it showed only on crowded cores, and no trigger is known.
