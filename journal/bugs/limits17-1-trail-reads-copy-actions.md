# limits17-1: trail reads after many operator grants exhausted the nodes' memory

**Found by** a tester, a model.

**How it showed.** After 300,000 grants with an operator's token, a `read_only` subject's batches of `list_operator_actions` grew nodes from 0.6 GiB to over 3 GiB. Others' writes had a median of 0.8 to 6.8 s.

**Cause.** `Trail.GetView` copied every pending or uncheckpointed action for each query, in the shard's turn. Each queued read kept its copy, and sorted it.

**Fix.** The actions are in one append-only slice in the order of their creation, which is that of their positions, and views share it. A pending action keeps its element, an atomic pointer, when it is decided.
A checkpoint builds a new slice. Only the first view after a load sorts.

Separate slices for decided and pending actions would have left a copy of the pending ones, of which a cut can leave any number.
The other disk reads were checked by reading: a ledger's view shares its slices, and those of keys, receipts and archived records copy one record.

**Tests.** `TestViewCopiesNoActions`, `TestViewHasEachActionOnceAndInOrderAcrossCheckpoints`. In the script the peak is 692 MiB, and writes have a median of 3 ms and a p99 of 43.

**Cost.** 16 bytes and one allocation per action in memory, and a pass over them when a checkpoint begins.
