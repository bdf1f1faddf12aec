# Baseline

The first commit that runs the main job end to end is `dc7b46b08f59`, tagged `baseline`. Later versions are measured
against it with the same command:

```sh
make build && bin/sunreach bench drop --seed N
```

A 32-vCPU KVM guest (AMD EPYC) with nothing else running in it. Its host was oversubscribed: the vCPUs waited 440 to
700 s in total for a physical core during each run of about 75 s.

| Seed | Copies sold | Violations | Baseline p99 | Worst bystander p99 | Node cores | Send lag p99 | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 200 | 0 | 57 ms | 193 ms | 11.7 | 13.7 ms | no |
| 2 | 200 | 0 | 84 ms | 103 ms | 11.2 | 10.4 ms | no |
| 3 | 200 | 0 | 42 ms | 124 ms | 12.4 | 7.5 ms | yes |

One run each of two other scenarios:

| Scenario | Result |
| --- | --- |
| `transfer-peak`, 15 s, cores not pinned | 512,000 transfers/s, 57,500 per CPU-second, p99 78 ms |
| `node-loss` | 200 sold, no violation, worst bystander p99 1,262 ms |

The baseline has no search or leaderboards, so its load has no search traffic. It has no TLS and no tokens. Its
commit rounds are 2 ms apart and not aligned, and its heap uses 4 KiB pages. All of that must be kept in mind when a
later version is compared with it: the later one does more work per request.
