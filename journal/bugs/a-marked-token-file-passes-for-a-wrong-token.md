# A token file with a byte order mark passed for a wrong token

- **Found by** an independent test of the operator's tools.
- **How it showed.** The command said "unknown, or revoked". For UTF-16 its error named neither the file nor the cause.
- **Cause.** Three places each read such a file as plain text.
- **Fix.** `TokenFile` reads tokens and root hashes. It takes UTF-16 with a mark, drops characters that cannot be seen, and names any other file.
- **Cost.** None.
- **Test.** `TokenFileTest`.
