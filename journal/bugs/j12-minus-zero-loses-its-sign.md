# A double that was written `-0` lost its sign

**Found by** an independent test of the clients.

**How it showed.** HTTP and `import` stored 0.0. Go and jq write negative zero so.

**Cause.** The parser makes an integer of it.

**Fix.** That token becomes a node which is 0 as an integer and -0.0 as a double.

**Test.** `ExportImportTest.aDoubleThatIsWrittenAsMinusZeroKeepsItsSign`.

**Cost.** Nothing.
