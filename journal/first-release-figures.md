# The figures of the first release

These were measured up to commit 0328a7b, with three replicas, fsync, the ledger, checkpoints, TLS and tokens on. Their background load avoids several
expensive paths of an ordinary game ([launch-day.md](launch-day.md)), and the rules of drops, the index and the links have changed since.
[docs/performance.md](../docs/performance.md) has the current figures.

## One machine

`sunreach bench NAME --seed N` at the default scale: 15 nodes, the WAN emulator and the generator on one 32-vCPU AMD EPYC
virtual machine, with 4M players, 15,000 writes/s and 36,000 reads/s of background (commit 8c16b27, `go build`). The lists are seeds 61, 62 and 63, and times are in ms.
Every run in these two tables was valid and had no violation. The host has other tenants, so "steal" is the most cores that it withheld in one second.

| Scenario | Steal | Baseline | Worst bystander p99 | Hot shard: baseline; worst | Result |
| --- | --- | --- | --- | --- | --- |
| `drop-burst` | 5.0, 0.2, 0 | 18 to 19 | 50, 20, 19 | 10 to 11; **50**, 13, 14 | 200 of 200 sold; result p99 22, 17, 16, slowest 590 |
| The same, seeds 64 to 66 | 5.6, 0.3, 0.1 | 18 to 19 | 26, 21, 19 | 11; 20, **21**, 13 | The same; 22, 17, 14, slowest 598 |
| `hot-auction` | 0.3, 0.1, 0.1 | 19 | 20, 20, 20 | 11; 13, 14, 14 | 40,000 answers/s, none shed |
| `hot-player` | 0.1, 0, 0 | 18 to 19 | 19, 19, 19 | 10; 14, 12, 12 | 40,000 transfers/s, none shed |
| `retry-storm` | 0, 0.1, 0.1 | 66 | 67, 67, 67 | 65 to 66; 67, 67, 67 | 1.5M duplicate attempts; 200 of 200 sold |
| `backlog` | 0.1, 0.1, 0.1 | 18 | 20, 20, 22 | | 2M transfers spendable 3.2 to 3.3 s after the heal |
| `backlog-long` | 12.4, 2.5, 0.1 | 18 to 19 | **60**, 27, 22 | | 3.3 s |

- The baseline is set by local buys and bids, which take three commit rounds. That of `retry-storm` includes the 60 ms timeout after a lost response.
- Remote buys and bids took 36 to 40 ms more than their round trip at p99, or 57 ms in the run with the most steal, and live transfers' deliveries under 1 ms more.
- In `drop-burst` with seed 61, the regions won 48, 29, 83, 39 and 1 copies, against weights of 44, 26, 80, 36 and 14. The last,
  oceania, has five buyers, and its unsold copies move to the others' waitlists after 500 ms.
- Buys and bids across the cut of `backlog` are refused from 1.0 to 1.2 s after it, in 13 ms at p99. The first purchase over the healed link is `ok` 0.53 s after the heal. Requests over
  that link then take 0.27 s more than their round trip at p99, because a node needs one round trip to learn of the heal.
- Steal sets the worst runs. With 14 to 19 cores withheld, five runs of combined scenarios had 229 to 418 ms and were invalid. Repeated with little steal, they had 20 to 67 ms.

These ran once each, with seed 61 unless stated, and at most 0.2 cores of steal. Every drop sold out.

| Scenario | Baseline | Worst bystander p99 | Hot shard: baseline; worst | Result |
| --- | --- | --- | --- | --- |
| `hot-keys` | 18 | 20 | 10; 17 | 120,000 answers/s on four keys, none shed |
| `hot-auction-during-cut` | 19 | 38 | 10; 16 | 32,787 of 720,000 bids had no final result within their timeout |
| `retry-failover` | 66 | 67 | 65; 67 | 7.6M duplicate attempts, up to 3 minutes late |
| `mass-expiry` | 18 | 20 | | |
| `drop-small` | 18 | 19 | 10; 11 | Result p99 59, and 133 in oceania; slowest 573 |
| `drop-unfunded` | 18 | 19 | 10; 12 | |
| `drop-during-cut` | 19 | 20 | 10; 17 | |
| `node-loss` | 18 | 19 | 10; 12 | Failover in at most 415 |
| `backlog-isolation` | 19 | 20 | | 2M transfers drained in 3.2 s |
| `backlog-leader-loss` | 18 | 20 | | 3.5 s |
| `backlog-slow-link` | 18 | 23 | | 3.8 s |
| `backlog-few-accounts`, seeds 41 and 43 | 18 | 23, 22 | | 4.4 and 5.8 s |
| `backlog-flapping`, seeds 41 and 42 | 18 to 19 | 21, 21 | | 3.9 and 3.8 s |

### Beyond the specified load

`hot-saturation`, one account, with seed 61 and no steal:

| Offered per second | 80,000 | 160,000 | 320,000 | 640,000 | Back to 40,000 |
| --- | --- | --- | --- | --- | --- |
| Answered; the rest get `overloaded` | All | All | 282,000 to 318,000 | 148,000 to 196,000 | All |
| Worst bystander p99 | 20 | 21 | 29 | 37 | 20, from the first second |

A key sustains 160,000 requests/s, and peaks at about 320,000. Once its shard commits slowly, the key is held to its guaranteed rate of 60,000/s from each region, and as much again
for an account's outgoing transfers. Two runs of commit fd0e4c0, with up to 5 cores of steal, had a worst bystander p99 of 49 ms and, in an invalid run, 109 ms. On that commit, 400,000 requests/s from
five regions gave 70 ms on one account and 44 ms on one auction. In a run of 5f11d6c, at most 9,000 messages were queued, and the nodes' memory stayed within 19 to 21 GiB.

**Goodput.** One cell on three cores, with one constant rate for 20 s in each run (commit 86cf5c0; the histories were not checked). Committed writes/s:

```sh
taskset -c 6-31 sunreach bench overload --set duration=24s --set background.writes_per_second=10000 \
  --set 'background.curve=[{duration="1s",relative_rate=25},{duration="20s",relative_rate=480},{duration="3s",relative_rate=25}]'
```

| Offered | 230,000 | 280,000 | 340,000 | 480,000 | The last, as a share of the peak |
| --- | --- | --- | --- | --- | --- |
| Seed 51 | 192,000 | 218,000 | 213,000 | 217,000 | 99% |
| Seed 52 | 212,000 | 228,000 | 233,000 | 228,000 | 98% |
| Seed 53 | 220,000 | 241,000 | 233,000 | 224,000 | 93% |

On commit 8c16b27, seeds 61 to 63 committed 229,000, 212,000 and **177,000** at 480,000 offered. At 280,000 offered, they committed 118,000 (invalid, with 6.6 cores of steal), 197,000 and 231,000.

The built-in `overload`, whose rate rises and falls, had 94% to 100% at twice the capacity in four runs (085fc8a and c9f301c). On a slower machine it had 94% to 97%, and 83% to 84% at
3.5 times the capacity. A rate that only rises had 75% to 89%, because the capacity falls as the state grows ([journal/overload.md](overload.md#measuring-goodput)).

### Missed targets

| Target | Measured |
| --- | --- |
| The hot shard's p99 stays within 10 ms of its baseline, in the worst of three runs | Not in two of six runs of `drop-burst`, for one second each: by 29 ms while the host withheld 3 cores, and by 0.5 ms for an unknown reason. Two hot keys together with a cut and a failover missed it by 5 ms |
| Bystanders stay within 10 ms of their baseline during a backlog | Not in one of three runs of `backlog-long`, in which the host withheld 4 cores on average |
| Goodput at twice the capacity stays above 90% of its peak | 77% for one of the six seeds at constant rates, for an unknown reason. That run had up to 0.5 cores of steal, and the nodes have three |
| Beyond its ceiling, only the hot key suffers | Only it is refused, but its shard's other keys were 27 ms above their baseline |
| A drop's results take under 150 ms at p99 | Not if over 1% of the requests win a copy from another region, which moves after 500 ms: 631 ms with 5,000 copies placed away from the buyers, in one invalid run of bf4cf48 |
| Remote buys take within 100 ms of their round trip | Not over a link that loses 0.5% of its packets: 328 ms more in one run |

## Faults

| Run | Result |
| --- | --- |
| `sunreach simulate --seed 200001 --seed-count 10008` (commit b767d58) | No failure. [journal/simulator.md](simulator.md) has an earlier run's faults by kind |
| `sunreach bench chaos --scale 0.01 --set duration=6m`, seeds 95 to 99, each on one 8-vCPU machine (b767d58) | No violation in 1.6M writes and 174 to 178 faults each |
| `world-crash`, `retry-failover`, `drop-unfunded` and `all-operations` at scale 0.01, on the same machines | No violation; 2.3M duplicate attempts in `retry-failover` |
| `sunreach bench chaos --scale 0.01 --set duration=30m`, seeds 71 and 72, each on one 8-vCPU machine (41514fc) | No violation in 7.8M writes each; 895 and 907 faults, 55 to 57 of each of the 16 kinds |

These benchmark runs count for safety only. All but `all-operations` are marked invalid, because the machines were saturated and the generator lagged, and in
seeds 71, 98 and 99 some link faults held back no traffic. Under the overlapping faults of `chaos`, the worst bystander p99 was 5.6 to 7.9 s.

## Write path

`transfer-peak` is one cell of three nodes and six shards, 1M accounts, Zipf 1.1, and 16,384 transfers in flight. These runs are on an otherwise
idle 32-vCPU AMD EPYC virtual machine with one virtio disk, with the nodes on 12 cores (commit 17ea5f2):

```sh
taskset -c 0-11 sunreach bench transfer-peak --set warmup='"20s"' --set duration='"20s"' &
taskset -apc 12-31 $!    # once it prints "Seeding", so that only the generator moves
```

Each cell is the median of three alternating runs, and then the worst. Every run passed its check. The profile-guided runs kept the generator's history in `/dev/shm`.

| Build | Transfers/s | Per CPU-second | p99 |
| --- | --- | --- | --- |
| Profile-guided, as in `make release` | 1,130,000 (1,074,000) | 116,000 (111,000) | 26 ms (28 ms) |
| `go build` | 1,047,000 (968,000) | 107,200 (98,000) | 30 ms (33 ms) |
| The `baseline` tag, which has no TLS or tokens | 622,000 (495,000) | 61,100 (48,200) | 46 ms (61 ms) |

One run of 300 s with the profile-guided build, after 15 s of warm-up, sustained 1,125,000 transfers/s, 111,000 per CPU-second and a p99 of 29 ms, with no violation
in 355 million transfers. The worst second's p99 was 49 ms, and the three nodes together peaked at 6.5 GiB resident.

The goals of 800,000 per second and a p99 under 50 ms are met. The goal of 135,000 per CPU-second is not. [journal/write-path.md](write-path.md) divides the CPU time.

| Per transfer, over three replicas, in the 300 s run | |
| --- | --- |
| CPU | 9.0 µs, of which 2.2 µs in the kernel |
| `read` and `write` system calls | 0.063 |
| Disk flushes | 1 per 1,120 transfers |
| Network, the client's included | 234 bytes |
| Written to the disk device | 400 bytes |
| Growth of the data directories | 215 bytes, or 72 per replica |

### Peers

Three alternating rounds on another, slower machine of the same kind, also otherwise idle: three replicas on the same 12 cores and one disk, 1M accounts,
20 s of warm-up and 30 s measured. The median, and then the worst.

| System | Transfers/s | Per CPU-second | p99 |
| --- | --- | --- | --- |
| Sunreach, profile-guided | 820,000 (816,000) | 91,200 (91,200) | 39 ms (40 ms) |
| TigerBeetle 0.17.9, 4 batches of 8,189 in flight | 110,000 (105,000) | 47,600 (45,700) | 656 ms (669 ms) |
| Valkey 9.1.0 with `WAITAOF`, 8 batches of 256 | 57,400 (56,200) | 36,100 (36,100) | 89 ms (96 ms) |

Round by round, that is 8.0, 7.4 and 7.2 times TigerBeetle's rate, against a goal of 4, and 2.02, 1.92 and 1.84 times its transfers per CPU-second, against a goal of 2.
On this machine, Sunreach's p99 exceeded 50 ms in 11 of the 90 seconds, by at most 14 ms. The work differs:

- Both peers commit a transfer once, on one thread. Sunreach commits the debit and the credit on two of six shards, and answers after the debit.
- Only Sunreach has TLS, tokens and protobuf. Its keys are random UUIDv7s, and the peers' are ordered.
- TigerBeetle's load is Zipf 0.99 and checks no balance, but it maintains secondary indexes. Valkey has no consensus or snapshots here.
- The peers' latency is that of a batch, and the queue depths differ.
- TigerBeetle ran with `--cache-grid=4GiB --experimental --cache-accounts=512MiB --commit-stall-probability=0/1` and its own benchmark with `--no-history`. Its
  balances were not checked afterwards. In runs of 12 s after 3 s of warm-up, on an earlier instance, it reached 151,000/s and 61,300 per CPU-second. Its 0.18 releases were not measured.

### Alternatives and low load

Three alternating runs of 5 s each with a `go build` of commit 971edcf: the median, and then the worst.

| `transfer-peak`, shards per cell | 3 | 6 | 12 | 24 |
| --- | --- | --- | --- | --- |
| Transfers/s | 861,000 (843,000) | 949,000 (937,000) | 1,012,000 (998,000) | 912,000 (910,000) |
| p99 in ms | 58 (67) | 35 (36) | 30 (31) | 31 (33) |

| | Measured | Goal |
| --- | --- | --- |
| A lone write, with the client's 1 ms send window (`steady` with one region, 20 writes/s and no reads) | p50 2.2 ms (2.3), p99 3.0 ms (3.2) | Under 5 |
| The 15 nodes of an idle `sunreach dev` | 0.94 cores (0.95). The WAN emulator's process takes another 0.43 | Under 1 |
| A player with 20 stacks, per replica (`go test ./internal/economy -run '^$' -bench 'PlayerSize\|Load'`, one run) | 267 bytes of heap; 103 bytes in a checkpoint | 600; 300 |

The journal compares the [Raft log in Pebble](raft-log.md), a [fixed commit cycle](commit-interval.md) and
[gRPC between nodes](node-transport.md) with what is in use.

### The full scale on one machine

40M players, 3M listings, 150,000 writes/s and the drop, with 15 nodes, the emulator and the generator on one otherwise idle 32-vCPU machine with 125 GiB
(commit 82c178b). CPU is the limit, so reads are scaled down to a tenth:

```sh
sunreach bench drop --scale 1 --set background.reads_per_write=0.24 --set background.own_search_share=0.005
```

The first row is that command. The others are seeds 2 to 5 on its world after a restart, with `--directory` and `--defer-check`. One run each; times are in ms.

| Reads/s | Baseline | Worst bystander p99 | Cores: nodes, generator | Result |
| --- | --- | --- | --- | --- |
| 36,000 | 31 | 121 | 20.4, 5.3 | No violation in 7.6M writes, 40M players and 90 replicas |
| 36,000 | 23 | 70 | 17.9, 4.7 | Not checked |
| 36,000 | 22 | 40.5 | 17.7, 4.4 | Not checked |
| 150,000 | 29 | 67 | 19.5, 6.1 | Not checked |
| 360,000 | 83 | **178** | 19.9, 6.9 | Invalid: the send lag was 32 ms |

Every run sold 200 of 200. **The 50 ms target held in one run of three** with a tenth of the reads, and in none with more ([journal/tails.md](tails.md)). The first run took
203 s, and the machine peaked at 86 GiB. Restarted together, all 15 nodes, with 2.8M to 16M players each, were ready in 12 s; the page cache was not dropped.

## Interfaces

`sunreach bench-api --typescript sdk/typescript/dist/bench/driver.js` times 500 combinations of operation, interface, key and input
size. This is one run, of a build before commit 8cbed01, on an 8-vCPU virtual machine that holds one cell and the client. Each cell is requests per second, with 640 in flight on
the interfaces that batch and 64 on the others, and then the time of a lone request in ms.

| Operation | Batch stream | Go client | TypeScript | Unary gRPC | HTTP/JSON |
| --- | --- | --- | --- | --- | --- |
| `transfer` | 71,000; 2.0 | 80,000; 1.5 | 23,000; 4.9 | 7,300; 2.5 | 7,800; 2.6 |
| The same with an opaque key | 63,000; 2.2 | 64,000; 1.9 | 26,000; 4.3 | 6,500; 1.8 | 6,500; 2.0 |
| The same from a 50,000-item inventory | 116,000; 2.0 | 86,000; 1.8 | 27,000; 4.7 | 11,000; 2.0 | 8,000; 2.2 |
| `buy` | 36,000; 3.5 | 36,000; 4.2 | 20,000; 6.9 | 3,700; 4.9 | 3,800; 3.9 |
| `get_player` | 74,000; 1.3 | 94,000; 0.9 | 22,000; 4.0 | 7,600; 1.5 | 7,000; 2.0 |
| `search_listings`, among 200,000 of one type | 97,000; 0.4 | 113,000; 0.8 | 5,000; 2.3 | 28,000; 0.7 | 11,000; 1.2 |
| `list_ledger_entries` | 11,000; 2.2 | 11,000; 1.8 | 3,900; 3.6 | 6,400; 2.8 | 4,500; 3.1 |

The slowest are a page of 10,000 items (10 ms over gRPC, 54 ms over HTTP) and the first poll of `watch_drop` (200 ms).

## Search and procedures

These are from the 32-vCPU machine while it also ran other work. All but the first two rows are of builds before commit 8cbed01.

| What | Result | Command |
| --- | --- | --- |
| An index of 3M listings | A change takes 2.7 to 3.1 µs, a search without a filter 0.2 ms, and one with only a price range 4.4 to 7.0 ms. A listing takes 264 bytes | `go test ./internal/index/search -run '^$' -bench .` |
| A search with a fresh token in a nearly idle region | p99 135 ms in two runs | `sunreach bench steady --scale 0.003` |
| One cell with 3M listings, 40,000 searches/s and 4,000 writes/s | Search p99 3.6 to 5.6 ms in three runs | `go test ./internal/service/derived -run '^$' -bench Queries` |
| 60,000 viewers of an auction with 1,000 bids/s | Bid p99 19 ms; 2.7 cores | The same |
| A region of 1.6M players grows to two cells and shrinks again, during a drop | Worst bystander p99 29 to 53 ms in three runs, from 20 to 26 | `go test ./internal/lab/procedures -run '^$' -bench . -benchtime 1x` |
| A rolling restart of that region | 35 to 69 ms in three runs, from 20 to 79 | The same |

## Separate machines

Virtual machines (AMD EPYC, 4 GiB a vCPU), one node each, in five sites with the default round trips and about 3 ms inside a site. The network is
tunnelled, at about 0.11 ms of a machine's CPU per packet. The hosts have other tenants: steal time was up to 12% over a series of runs, and a machine's
network stops for 40 to 100 ms now and then ([journal/slow-nodes.md](slow-nodes.md)). The generators have machines of their own, and run as in
[scenarios.md](../docs/scenarios.md#several-load-generators):

```sh
sunreach bench NAME --scale 1 --profile client.toml --history all.history --append --defer-check \
  --set population.listing_count=100000 --part-index "$INDEX" --part-count 10 --part-region "$REGION" --coordinator generator-0:7500
```

That is 40M players, 2.4M of them active, 3M listings and more, 150,000 writes/s and 360,000 reads/s. The first run on a world seeds it, without
`--append` and `--set`. The last exports every replica, and `sunreach check` checks the whole series. Each cell is one run. Times are in ms.

### Full scale

The machines have 8 vCPUs. The 18 nodes (commit 98ee5ac) are one cell per region and two in europe, and the 15 (f5deea3) one per region.

| Scenario | 18 nodes: baseline, worst bystander p99 | 15 nodes | Result |
| --- | --- | --- | --- |
| `drop` | 80, 93 | 96, 66 | 200 of 200 sold |
| `drop-burst` | 62, 83 | 43, 54 | 200 of 200 sold; result p99 49 and 39, slowest 705 and 655 |
| `hot-auction` | 55, 92 | 44, 60 | 40,000 answers/s, none shed |
| `retry-storm` | 80, 135 | 81, 109 | 7.5M duplicate attempts; 200 of 200 sold |
| `backlog-long` | 74, 114 | 53, **401** | 2,060,000 transfers, spendable 5.0 and 7.7 s after the heal |
| `drop`; the busiest machine loses power, and another is destroyed and replaced | 60, 130 | 69, **193** | Failovers in at most 466 and 451; 200 of 200 sold. The runs last 180 and 150 s, to include the rebuild |
| Nodes' CPU and memory | 39 to 44 cores, 85 to 94 GiB | 32 to 36 cores, 72 to 83 GiB | |
| Check of the series | No violation in 120M writes and 108 replicas | No violation in 122M writes and 90 replicas | |

**18 machines stay under 150 ms in every scenario.** 15 do not: three seconds were over it while a cell had lost a machine, and its commits waited for both of the others, and
one second of the five-minute cut, when one machine stalled for an unknown reason. No run met the 50 ms target. The baseline is set by local buys, which take three commits of about 14 ms.

- The first seconds after seeding 40M players are slower. Before the drops began, they reached 201 ms on 18 nodes and 252 ms on 15.
- On 18 nodes the link of `backlog-long` was healed 26 s after its declared time, when the load had ended. Its 5.0 s count from the real heal. The
  report and the check count from the declared one, and say 31 s and that G7's limit was exceeded. On 15 nodes the heal was 1.8 s late, which the 7.7 s include.
- In one more run with failures on 15 nodes, one generator started 10 s late. It is in the checked history, but its timings (149.5 ms, and 418 ms before the event) are not comparable.
- A remote buy takes 100 to 145 ms more than its link's round trip at p99, and a delivery 8 to 52 ms more.

**Headroom.** `sunreach bench capacity --latency-limit 150ms` on the 18 nodes, 6 s a step, with reads in proportion:

| Offered writes/s | 150,000 | 225,000 | 300,000 | 375,000 | 450,000 | 600,000 |
| --- | --- | --- | --- | --- | --- | --- |
| Worst bystander p99 | 98 | 68 | 77 | 103 | 141 | Unanswered reads |

The limit holds to **three times the full load**: 446,000 writes/s and 1,080,000 reads/s. At four times, two nodes saturate, the p99 rises to seconds and the generators begin to lag.

### 600 nodes

200 cells of six shards on 600 machines of 3 vCPUs, in proportion to the regions' weights, and 60 generator machines (commit 7ffb4b5). The command adds
`--part-affinity --set client.send_window=5ms --set client.count_per_region=1`, because a generator's tunnel carries only about 20,000 packets/s.

| `drop` at full load | Baseline | Worst bystander p99 | Remote excess p99 | Result |
| --- | --- | --- | --- | --- |
| Seed 1 | 52 | 57 | 70 | 200 of 200 sold |
| Seed 2 | 50 | 55 | 71 | 200 of 200 sold |

Both runs were valid, and their history had no violation in 12M writes and 3,600 replicas. A node used 0.6 cores and 0.8 GiB on average. One in europe, without the search index,
had 327 connections to other nodes, and its machine sent and received 3,600 packets/s. No fault was injected at this size.

### Scaling

Machines of 2 vCPUs in five equal regions, 2.4M players and 300,000 listings, with the default mix and skew (commit 8a06795). `sunreach bench capacity --latency-limit 150ms`, with
steps of 6 s and a send window of 5 ms. These histories were not checked.

| Nodes | Highest step within 150 ms, in writes/s | Next step: worst p99 | Share of linear |
| --- | --- | --- | --- |
| 15 | 53,900 | 68,000: 299 | |
| 60 | 71,500 | 96,000: 203 | 33% |
| 150 | 127,300 | 180,000: 311 | 24% |

**The target of 80% is missed.** These are lower bounds: on 60 and 150 nodes the generators lagged in the higher steps, and single seconds of some lower steps exceeded the limit too. Another run on 150 nodes, with four times the
clients, held only 36,500. The same requests make fewer and smaller batches on more nodes, so a node spends 0.4 cores on only 130 writes/s, and its tunnel about as much again.
A region's busiest player is also about 7% of its load, on one shard, whatever the number of nodes. [journal/large-worlds.md](large-worlds.md#on-real-machines) has the steps.

**Ten times the load, on paper and not measured.** A cell of 8-vCPU machines carried about 100,000 writes/s at the limit. 1.5M writes/s at half of that is 30 cells, or 90 machines, and
400M players are 3.3 GiB a node. Three things would not scale as they are. An index node would apply 300,000 changes/s, about one core, and hold 30M listings, about 8 GiB. With the same skew, europe's busiest
player would make 40,000 writes/s and 75,000 reads/s, a whole cell's share. And each replica would store about 0.3 TB a day.

### Other runs

| One run each | Result |
| --- | --- |
| `backlog-long` at scale 0.1 on 15 machines of 4 vCPUs (8c16b27) | 2.0M transfers spendable 5.0 s after the heal, and no violation. The baseline was 42 ms, and the writes' p99 at most 41 ms during the drain. **One second had 227 ms**, when one machine of a region outside the cut stalled |
| `steady` for 12 minutes on the same machines, not checked | The worst second had 84 ms, on that same machine, while a separate probe received no UDP packet there for 90 ms. No probe ran during the 227 ms |
| 15 such machines all lose power three times, during drops (085fc8a) | No violation in 11.6M writes and 90 replicas; 600 of 600 sold. The timings are invalid |
| `steady --scale 0.2 --set duration=30m` on one cell of 8-vCPU machines: 8M players, 30,000 writes/s and 72,000 reads/s (98ee5ac) | No violation in 55M writes. The p99 of a second had a median of 37 ms; 5 of 1,800 seconds exceeded 100 ms, and the worst had 114. In the 701 seconds with a garbage collection, the median was 38 |
| Memory in that run | **Not flat:** the live heap grew steadily from 2.9 to 3.4 GiB. The growth is the last 16 bids and sales that each open listing keeps, which had not yet filled. Disk grew by about 75 bytes a write |
| A node with 16M players restarts, until `/readyz` succeeds | 13 s |
| All 21 machines of a four-region world lose power twice, at scale 0.1, the first time during a drop (be359f6 to f23217f) | Unsynced writes were dropped. No violation in 1.8M writes and 126 replicas; 200 of 200 sold. The timings are invalid |
| `sunreach import --window 65536` of 40M players with 20 stacks into that world, from five files at once | 52 to 75 s per file, its check included |
