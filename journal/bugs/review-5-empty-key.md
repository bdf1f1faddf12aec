# review-5: `player abandon` with an empty key reported success

**Found by** a model reviewing the command line, with `abandon_empty_key.py`.

**Symptom.** With an unset shell variable as the key, the command abandoned a random key and printed `key_abandoned`.

**Cause.** The command line replaces an empty key by a new one. For the same reason `--key ""` made each repetition of any write take effect.

**Fix.** An empty key argument or `--key` is an error. The Go and TypeScript clients generated a key for `abandon_key` in the same way, and now send it without one, so the node reports the missing field.

**Cost.** None. **Tests.** `TestEmptyKeyIsAnError`, `TestAbandonKeyWithoutAKeyGetsNone`.
