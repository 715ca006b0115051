# A node that was back from a pause called a new token unknown

- **Found by** an independent test with credentials.
- **How it showed.** A token that was made during the pause got a final 401 for 20 to 50 ms. A cut-off node gave it for as long as the cut lasted.
- **Cause.** `Credentials.admit` took its list for complete until the missed change had been applied.
- **Fix.** At each refresh a node asks for proof that it is current, as for a read. It refuses an unknown token for good only if its list is proved complete as of 0.75 s ago, which is how long `credentials` waits after a commit. Otherwise it says `unavailable`. An HTTP request waits up to 2 s for the proof, so that a stall does not change the answer.
- **Cost.** Each node of a secured cluster asks the lock manager four times a second. With no lock manager, a wrong token gets `unavailable`, with a message that says that the token is unknown.
- **Test.** `RevokedTokensTest.onlyANodeThatIsCurrentRefusesATokenForGood`, `TokenGateTest`
