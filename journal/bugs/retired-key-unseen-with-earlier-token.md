# `status` missed a retired key unless its own token was renewed

- **Found by** a model testing token rotation. One node lacked the key file of `token retire` and executed a mint with a retired token. `status` was ok, with an operator token from between `rotate` and `retire`. Promise OP-2.
- **Cause.** A node learned of a retirement only from a token that was issued after it.
- **Fix.** Nodes report their keys, and `status` also compares them with each other. If no node has the new file, only a later token can show it, such as that of `client.toml`.
- **Cost.** Two fields of a node's status replace one.
- **Test.** `TestKeyThatAnotherNodeHasRetiredIsAProblem`.
