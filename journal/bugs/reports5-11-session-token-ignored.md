# reports5-11: AWS_SESSION_TOKEN was ignored

- **Found by** a tester, a model.
- **How it showed.** Temporary credentials got only the server's error about an unknown key.
- **Cause.** The variable was not read.
- **Fix.** `archive enable` refuses it and says why: the token would expire while the nodes upload.
- **Test.** `TestArchiveEnableRefusesTemporaryCredentials`.
- **Cost.** None.
