# A filter with a long literal failed with `too_large`

- **How it showed.** On 60,000 small rows, a prepared count whose filter had a string of 2,000 bytes passed the limit on working memory. With 40,000 bytes a paged count and a listing failed too. With 100 bytes all worked.
- **Cause.** Evaluating a literal copies it into the frame, and a filter did that for each row. Small programs that were not prepared escaped, since their literals become arguments.
- **Fix.** A filter copies its literals once, before its first row.
- **Cost.** One more kind of operand.
- **Test.** `QueryTest.aLongLiteralInAFilterIsNotChargedForEachRow`.
