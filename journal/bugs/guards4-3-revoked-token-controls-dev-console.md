# guards4-3: a revoked operator token killed nodes through a development world's console

- **Found by** a tester, a model.
- **Cause.** The fault controls must work while every node is stopped, so `Directory.VerifyToken` used only the key file.
- **Fix.** It also applies the `revoked-tokens.toml` of each node in the world's directory. A node saves that before it confirms a revocation.
- **Tests.** `TestVerifyTokenAppliesTheRevocationsOfAnyNode` failed before. `revoked_token_controls_dev_console.py` passes.
- **Cost.** One small file for each node is read with each use of a control.
