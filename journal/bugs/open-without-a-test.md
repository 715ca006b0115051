# Open bugs that have no test yet

No fix was tried for any of these.

| bug | found by | likely cause |
| --- | --- | --- |
| A node that waits to stop goes when a firewall rejects its connection to a live peer | A review; not yet shown | `StopGuard.tablesAreLostAnyway` takes a refusal for a death |
| `seats remove` counts on a disk that filled while idle | A review; not yet shown | `Steward.caughtUp` makes no trial write |
| An emptied folder that keeps `lost+found` leaves its node stuck | A review; not yet shown | `StoreFolder.probe` asks for a folder with nothing in it |
| Most calls end in errors under heavy overload | An independent test of load | Not known |
| `CrowdTest` now and then sees a hand-over for a stalled disk | Runs on other machines | Not known |
