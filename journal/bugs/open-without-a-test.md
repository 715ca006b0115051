# Open bugs that have no test yet

No fix was tried for any of these.

| bug | found by | likely cause |
| --- | --- | --- |
| Most calls end in errors under heavy overload | An independent test of load | Not known |
| `CrowdTest` now and then sees a hand-over for a stalled disk | Runs on other machines | Not known |
