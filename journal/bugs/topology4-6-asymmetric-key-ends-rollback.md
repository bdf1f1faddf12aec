# topology4-6: `token rotate --asymmetric` before finalization ended the option to roll back

- **Found by** a tester, a model. The previous binary then refused the key file.
- **Cause.** The flag was taken as proof of the finalization, which the world's directory does not record.
- **Fix.** `token rotate` asks the running world for its cluster version, unless the directory already shows that nodes read such a key. It chooses the key by the answer, and `--asymmetric` only makes it fail instead of adding a symmetric one.
- **Test.** `TestFinalizeUpgrade`. `asymmetric_key_ends_rollback.py` passes.
- **Cost.** Such a world must be running for its first asymmetric key.
