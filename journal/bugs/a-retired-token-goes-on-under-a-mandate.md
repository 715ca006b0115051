# A retired token added users after the command had succeeded

- **Found by** an independent test of rights and tenants.
- **How it showed.** Requests that waited for their turn behind slow hashes committed seconds after `rotate --retire` had exited with 0.
- **Cause.** The node looked the delegation up by the credential's name when the turn came, and so signed for the newest token.
- **Fix.** The delegation is made from the very token that the session showed, and ends with it. The index of mandates by name is gone.
- **Cost.** A list's `next` works only with the token that got it.
- **Test.** `MandateTest.whatANodeDoesForAnOldTokenEndsWhenThatIsRetired`.
