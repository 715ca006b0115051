# Four checks of the simulator excused too much

- **Found by** a review of tests that had been loosened.
- **How it showed, and the fix.** No failure of the product was hidden: 1,058 new seeds passed with the stricter checks.

  | check | excused | now |
  | --- | --- | --- |
  | `DeposedReadsTest` | A stale count of one more than was acknowledged | Exactly what was acknowledged |
  | The churn's `Model` | Any failed build of a memory index, in a seed that might fill the tables | Only if some node's tables were three quarters full while that index was unready (`Fullness`) |
  | `NoDeadCall` | The greatest drift of any machine since the run began | The client's drift during the call, and that of the one node since its process started |
  | `ExpiringRows` | A disk row that went early across a reset, if clocks jumped | Only if some node also began as an older release |

- **Cause.** Each allowance was the simplest one that let right behaviour pass.
- **Test.** They are tests.
- **Cost.** None.
