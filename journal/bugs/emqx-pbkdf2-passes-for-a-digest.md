# EMQX's PBKDF2 passed for a simple digest

- **Found by** a review.
- **How it showed.** Without `--hash`, the import of such a CSV or JSON file succeeded, and no password fitted.
- **Cause.** The file does not name its algorithm, and both kinds of hash look alike.
- **Fix.** A salted hash is refused unless `--hash` or the archive's settings name the algorithm.
- **Cost.** A CSV or JSON file of salted SHA or MD5 now needs `--hash digest`.
- **Test.** `UserFilesTest.aSaltedHashOfEmqxIsRefusedWithoutItsAlgorithm`

Scripts that followed the manual of 0.6.0 must add that flag. No reading keeps them working and is always right, since the two kinds of file have the same fields, and any hash could be of either.

| option | why it lost |
| --- | --- |
| Take it for a digest, and warn | The import still succeeds where no password fits |
| Also store it as PBKDF2 of 4,096 rounds | This was built. Other rounds still failed without a word |
| Try every number of rounds at a login | Each wrong password would cost two million rounds for each digest |
