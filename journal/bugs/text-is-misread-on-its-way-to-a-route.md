# Text was misread on its way to a route

- **Found by** an independent test of rights and tenants.
- **How it showed.** `?tenant=müller` from curl banned a device for the tenant `mÃ¼ller`. Under a mandate, half of a surrogate pair in a name or password was stored as `?`.
- **Cause.** The request line comes as one character for each byte, and was decoded as it stood. Bad escapes became U+FFFD. A mandate's arguments were encoded leniently before any node had checked them.
- **Fix.** A URL's bytes, escaped or not, must be UTF-8 and are read as that, in the path too. The client refuses an operator's request that holds half a character.
- **Cost.** None.
- **Test.** `RequestTargetTest`, `TenantSafetyTest.halfACharacterIsRefusedUnderAMandateToo`.
