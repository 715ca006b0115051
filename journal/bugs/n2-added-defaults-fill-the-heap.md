# A read of rows with added columns filled the heap

- **Found by:** an independent test of the tables.
- **How it showed:** One read of 10,000 tiny rows, of a table with 15 added defaults of 1,000 bytes, stopped two of three nodes.
- **Cause:** A row that a step found was completed with its defaults in the frame, and nothing then checked the frame's size.
- **Fix:** Every row that is found is checked against the run's allowance and the limit on working bytes.
- **Test:** `HeapTest.theDefaultsOfTheRowsThatARunFindsCountAsItsWorkingBytes`
