# followup-4: `status` called a serving node down if it had missed a key rotation

- **Found by** a model trying earlier leads, on real processes, 3 of 3. Promise OP-8.
- **Cause.** The summary took every error for silence, and advised `replace-node`. The node ran, and accepted retired tokens.
- **Fix.** A node that denies the token has the state `denied`, and its problem says to copy `token-keys.toml`.
- **Cost.** None.
- **Test.** `TestStatusDoesNotCallANodeSilentThatDeniesTheToken`.
