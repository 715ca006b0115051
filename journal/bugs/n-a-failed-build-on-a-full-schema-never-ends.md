# A failed index build never ended on a full schema

- **Found by:** an independent test of the tables.
- **How it showed:** With the schema near 2 MiB, a build that met a duplicate stayed `building`, and so did all builds behind it.
- **Cause:** Storing the reason passed the limit on the schema, and the builder tried again for ever.
- **Fix:** The reason is cut to the room that is left.
- **Test:** `UpkeepTest.aBuildFailsThoughTheSchemaHasNoRoomForTheReason`
