# `token revoke --file` refused a token as editors and mail programs save it

- **Found by** a tester, a model, on real processes.
- **How it showed.** A file with a byte order mark, in UTF-16 or with wrapped lines was "not a token".
- **Cause.** The command only trimmed white space at the ends.
- **Fix.** It decodes the file as the other commands do, and removes all white space.
- **Test.** The test of `token revoke` in `cmd/sunreach/token_revoke_test.go` uses such a file.
- **Cost.** None.
