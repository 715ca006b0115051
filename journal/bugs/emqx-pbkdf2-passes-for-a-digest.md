# EMQX's PBKDF2 passed for a simple digest

- **Found by** a review.
- **How it showed.** Without `--hash`, the import of such a CSV or JSON file succeeded, and no password fitted.
- **Cause.** The file does not name its algorithm, and both kinds of hash look alike.
- **Fix.** A salted hash is refused unless `--hash` or the archive's settings name the algorithm.
- **Cost.** A CSV or JSON file of salted SHA or MD5 now needs `--hash digest`.
- **Test.** `UserFilesTest.aSaltedHashOfEmqxIsRefusedWithoutItsAlgorithm`
