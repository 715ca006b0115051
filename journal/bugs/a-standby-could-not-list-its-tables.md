# A restarted standby could not list its tables over HTTP

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** `GET /v1/tables` was an internal error.

**Cause.** A client learns only primaries' epochs. The route asked for one with a blocking call on an event thread.

**Fix.** It asks without blocking.

**Test.** `SitePairingTest`.
