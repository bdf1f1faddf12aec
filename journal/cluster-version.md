# The cluster version

## Problem

Commit 0328a7b was released with no way to change a rule. Two builds that differed by one operation computed different state
hashes from one entry, an unknown record type was skipped at load, and an old binary opened a new one's directory. Nearly every
correction that followed needed a changed rule or format, so this came first.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| How a shard learns the version | Every entry's first byte, which was already a format number, and the first byte of a message | A "set version" command: it needs a retry loop per shard, and a message from a faster shard would still overtake it |
| When in an entry the version rises | Before anything applies, from a scan of the whole entry. The same scan finds unknown operations and kinds | At the message: commands are decoded 32 steps ahead, so the result would depend on the prefetch window |
| An unknown operation | Stops the replica in an entry of version 2. In one of version 1 it stays `invalid_argument`, as 0328a7b answers | Stopping always: the two binaries would differ on one log |
| Where nodes keep the version | A field of the gossiped topology that is merged by maximum, apart from the topology's own version | A new topology version: a concurrent `topology` command, or the operator's stale `world.toml`, would undo the finalization |
| The promise | A new log segment with the higher version in its header, the only marker that 0328a7b checks before it writes | A marker file, which 0328a7b ignores |
| Refusing old binaries | `hello` carries the finalized version. A node that is behind is refused once, adopts the version from the reply, and redials; an old binary cannot | The promised version in `hello`: an interrupted first phase would split a world that may still roll back. A longer `hello`: 0328a7b would read the rest as a frame |
| Optional fields | A tag and a value, omitted when zero | Bare trailing fields: the second one cannot be told from the first when the first is zero |
| `buf breaking` | Against a committed descriptor set (22 KB) | Against git, which a source archive or shallow clone lacks |

A drop's definition is in the middle of several records and messages, so its layout is announced by a flag in its phase instead of a trailing tag.

## Costs

A message of version 2 has 2 more bytes, and a transfer or request 26 more, for its key and fingerprint. A key record has its account.
Nothing reads the keys, a bid's source shard or a key's account yet: they are there because older data can never get them.

`BenchmarkApply` in ns per write, three alternating runs on an overloaded machine, so only the direction is reliable:

| Change | `transfer_zipf` before | After | `mixed` before | After |
| --- | --- | --- | --- | --- |
| The scan of each entry, and the new fields | 749, 1,023, 843 | 1,148, 1,186, 1,034 | 2,208, 2,499, 2,112 | 2,319, 2,491, 2,484 |
| The [channel checksums](lost-entries.md) | 974, 1,111, 886 | 1,269, 1,169, 994 | 2,652, 2,654, 2,695 | 2,898, 2,645, 2,395 |

## What the tests found

- The upgrade under load (upgrade, rollback, second upgrade, finalization, with an audit of all replicas after each) takes 9 s on six nodes, and passed at its first run.
- Finalizing in every fourth simulator seed exposed, at seed 176 of the first 300, a stale learner that a leader on the same node never removed.
- Not covered: a connection with an old binary that was opened between the two phases stays open. That node stops at the first entry or message of version 2.

## Versions 1 and 2 no longer serve

Serving by three sets of rules left four known wrong answers that no fix could reach, because the frozen formats lacked receipts, marks, phases and entry ages. It also
cost a second halt mechanism, a guard against a command that stopped 7db0073, two kinds of frame, and a cursor parser in each client. So a world now serves only from version 3.

| How an older world gets there | Verdict |
| --- | --- |
| **Each node raises itself at its start**, before it has a transport or an engine | Chosen. The handshake already keeps a finalized node from an older binary, so the node is merely down for those. It needs no new message, and no code below it sees an older world |
| The nodes exchange promises first, as `upgrade finalize` does | Rejected. One absent node would keep the whole world down, and the engine would need a state in which it runs at an old version |
| An offline command converts each directory | Rejected. It is a second step on every machine that does the same, and can be forgotten |
| Raising to the latest version | Rejected. Version 3 keeps the rollback to 959f11a, and leaves the new rules to the operator |

The price is that one mistaken start cannot be undone on that directory. The node is then rebuilt from its cell, as after a lost disk.

The simulator can no longer write entries of versions 1 and 2, so its upgrade goes from 3 to 4. The golden replays and the released data directories still cover the older ones.
