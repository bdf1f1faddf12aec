# A partial catalog update undid a concurrent change of the first currency

- **Found by** a model testing this release's fixes to the catalog.
- **How it showed.** With a file of over 3.9 MB, one update changed tin_ore while another changed gold's limit. Both were `ok`, and gold's limit was reset.
- **Cause.** A catalog must have a currency, so `BuildPartial` added the first one, although it was unchanged. The merge then overwrote the concurrent change, and the digest matched.
- **Fix.** A partial catalog has only the new or changed assets, possibly none. Only the merged catalog needs a currency.
- **Cost.** None. Partial updates exist only from cluster version 3.
- **Test.** `TestPartialCatalogLeavesUnchangedCurrenciesAlone`.
