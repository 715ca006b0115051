# A name with half a character failed the logins that were read with it

- **Found by** reading the code, and shown against a real node.
- **How it showed.** A read of three users failed as a whole with `bad_request`, because one name ended in half of a surrogate pair.
- **Cause.** A busy broker reads up to 64 users at once, and the client refuses a program with such a string.
- **Fix.** `Users.find` splits the batch, as it does for a name that is too long, and takes that name for no user's.
- **Cost.** Such a batch takes up to six reads for each bad name.
- **Test.** `BrokerTest.aNameThatNoRowCanHaveDoesNotHideTheUsersThatAreReadWithIt`
