# A text that is too long for a topic matched a filter

A column with 70,000 bytes matched `#`, although a stored text that is no valid topic should match nothing.

**Cause.** Only the length of the given filter or topic was checked.

**Fix.** The matcher refuses a text of over 65,535 bytes. No key is that long, so skipping is unchanged.

**Test.** `SieveTest.aTextThatIsTooLongForATopicMatchesNothing`.
