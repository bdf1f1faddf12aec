# fixes11a-1: while a region's first cell is down, searches omit its other cells' listings (open)

- **Found by** a tester, a model. With europe-1 killed, 140 of 264 searches after a write omitted the listing in oceania, and 26 of 262 in europe, in 3 of 3 runs. The pages had `missing_regions`. c57a456f does the same.
- **Cause, by reading.** `checkHealth` in `internal/service/feed/supervisor.go` takes a backup source's least progress, which includes the stopped shards. So it replaces a working backup every 3 s, even by a stopped node.
- **Not tried yet:** judging a source only by the shards that it can reach. There is no expected-failure test.
