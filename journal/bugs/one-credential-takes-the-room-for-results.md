# One credential's dead clients took the room for everybody's results

- **Found by:** a review.
- **How it showed:** Clients that died with large unconfirmed results left no room for those of other credentials, whose writes got `overloaded` for two minutes.
- **Cause:** The room was shared among clients, and a credential can have any number.
- **Fix:** For memory commits and for disk commits, 8 MiB more are kept for credentials that hold under a quarter of what is left of that.
- **Test:** `PlacesTest.roomForResults`.
- **Cost:** Up to 16 MiB more of the heap. The dead clients' own credential is still refused, since their results must be kept until they are sure not to return.
