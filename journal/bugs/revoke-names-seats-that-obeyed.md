# A credential that revoked itself was told that no seat had confirmed

- **Found by** a review, and then shown by a test.
- **How it showed.** If one seat lagged, the command named the seats that had obeyed too.
- **Cause.** Their refusal of the asker [counts as a confirmation](x2-refusal-passes-for-a-confirmation.md), but only did so for the command's success.
- **Fix.** It does for the message as well.
- **Test.** `ConfirmationsTest.aSeatThatRefusesAnAskerWhoRevokedItselfIsNotNamedWithOneThatLags`
- **Cost.** None.
