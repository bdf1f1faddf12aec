# A refused lookup showed every counterparty as `hidden`

- **Found by** a model that read the code.
- **Cause.** For a player token, a node asks whether each counterparty of a ledger page is erased, and hides one that is not confirmed. It treated its own refusal of those lookups, or a shard's, like a missing answer.
- **Fix.** The read gets `overloaded`, which clients repeat. A shard that does not answer still gives `hidden`, so that a lost cell does not make other cells' ledgers unreadable.
- **Test.** `TestRefusedLookupHidesNoCounterparty`.
