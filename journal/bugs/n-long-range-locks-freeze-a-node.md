# Checks against long range locks froze the lock manager

- **Found by:** a review, and then shown on three processes.
- **How it showed:** One transaction held 990 ranges whose bounds had 8,000 bytes in common, and another wrote 1,900 such keys. A small write waited for 3 s, and the lock manager changed six times in 20 s.
- **Cause:** The limit on checks against others' locks counted each as one, however many bytes it compared.
- **Fix:** A check counts once more for each 128 bytes that it may compare.
- **Test:** `LockTableTest.checksAgainstTheLongRangesOfOthersCountByTheirBytes`. On processes the lock manager then stayed, and the worst small write took 0.5 s.
- **Cost:** Such a writer gets `overloaded` for as long as the ranges are held.

A transaction's own ranges were [another bug](own-range-locks-depose-the-lock-manager.md).
