# One credential could take every connection

- **Found by:** a review, after [the same for other places](one-credential-takes-every-place.md).
- **How it showed:** Once one credential had `max-clients` connections to a node, every other was refused.
- **Cause:** They were counted only as a whole.
- **Fix:** At the limit, a newcomer displaces the newest connection of the credential with the most, if that has over twice as many (`ClientPlaces`). A reserve would need more open files.
- **Test:** `ClientsTest.aCredentialThatHasTakenEveryConnectionGivesWayToAnother`.
- **Cost:** A full node checks a token before it refuses the connection.
