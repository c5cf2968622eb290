# The starting point for the speed work

Commit 31e5742 on an idle 32-core EPYC VM, with 16 cores for the servers and 16 for the bots. Each cell
has seeds 101, 102 and 103, which ran one after the other. No run was repeated or left out.

```sh
scenarios/summarize.js --seed 101 festival festival_scripts festival_steering plaza_2000 \
  one_shard_3x slow_machines plaza_5000
```

The figures are not comparable with those of the first [load generator](load-generator.md), whose own
delay added 4 to 9 ms to the observer p99.

| Scenario | Verdict | Steady observer p99, ms | Of all samples, ms | Longest stall, ms | Servers' cores | Memory, MiB |
|---|---|---|---|---|---|---|
| `festival` | 3 pass | 61.2, 61.8, 60.9 | 282, 106, 64.4 | 465, 430, 461 | 1.95, 1.92, 1.91 | 827, 815, 828 |
| `festival_scripts` | 3 pass | 60.3, 63.9, 64.1 | 255, 339, 117 | 457, 473, 428 | 1.93, 2.14, 2.06 | 837, 842, 838 |
| `festival_steering` | 3 pass | 74.5, 74.1, 74.6 | The same | 155, 162, 154 | 3.13, 3.28, 3.15 | 822, 822, 816 |
| `plaza_2000` | 3 pass | 66.5, 66.5, 67.1 | The same | 126, 121, 117 | 4.11, 4.13, 4.30 | 934, 910, 968 |
| `one_shard_3x` | 3 fail | 240, 142, 138 | The same | 262, 286, 250 | 7.29, 7.25, 7.21 | 2,046, 2,084, 2,044 |
| `slow_machines` | 3 fail | 65.7, 64.6, 66.1 | 673, 711, 567 | 1,508, 1,191, 1,214 | 2.27, 2.35, 2.26 | 833, 866, 824 |
| `plaza_5000` | 3 fail | 4,582, 7,465, 5,637 | The same | 9,081, 14,620, 10,390 | 14.6, 14.1, 14.4 | 1,733, 1,774, 1,782 |

| Scenario | Bots' lag p99, ms | Decode lag p99, ms | Bots' cores | Client to node, p99 of moves, ms | Plaza's mean downlink, kB/s |
|---|---|---|---|---|---|
| `festival` | 0.19, 0.19, 0.18 | 4.2, 4.1, 3.9 | 1.69, 1.68, 1.65 | 24.6, 25.0, 24.6 | 65.3, 65.9, 64.5 |
| `festival_scripts` | 0.18, 0.20, 0.20 | 4.3, 4.5, 4.1 | 1.71, 1.89, 1.78 | 24.6, 25.1, 24.8 | 69.4, 69.9, 68.7 |
| `festival_steering` | 0.19, 0.19, 0.20 | 3.6, 4.1, 4.2 | 1.96, 2.03, 1.92 | 27.0, 27.5, 27.2 | 58.0, 58.4, 58.0 |
| `plaza_2000` | 0.26, 0.27, 0.31 | 8.7, 9.8, 9.3 | 5.14, 5.15, 5.38 | 17.0, 16.8, 17.5 | 132, 133, 133 |
| `one_shard_3x` | 0.28, 0.28, 0.27 | 11.3, 11.5, 11.2 | 5.93, 5.87, 5.87 | 51.2, 51.1, 50.8 | 110, 111, 110 |
| `slow_machines` | 0.20, 0.20, 0.21 | 4.0, 4.3, 4.5 | 2.17, 2.21, 2.17 | 276, 217, 240 | 82.6, 83.2, 81.7 |
| `plaza_5000` | **2.004**, 1.93, 1.38 | **310, 332, 221** | 14.2, 14.6, 13.8 | 3,291, 5,164, 4,063 | 210, 185, 202 |

The steering festival takes 7.8 log bytes per movement event, and the plain one 3.0.

## The failures

**`one_shard_3x`** misses the 100 ms; its moves alone have a p99 of 121 to 124 ms. Seed 103 also violates
P23, with a view completeness of 0.99897.

**`slow_machines`** violates no promise. Only a slow follower keeps the observer p99 within 100 ms. From
3 s after each other fault's start it is, in ms:

| Slow process | 50 ms of delay | 5% loss | 75% steal |
|---|---|---|---|
| Leader | 724, 738, 611 | 446, 406, 509 | 854, 1,001, 691 |
| Gateway | 163, 161, 166 | 167, 179, 164 | 697, 660, 574 |
| The plaza's node | 202, 200, 219 | 222, 213, 202 | 148, 151, 163 |

**`plaza_5000`** violates P8, P19, P21, P23 and P24, with a view completeness of 0.20 to 0.24 and about
10,000 gateway switches. **These three runs are not valid measurements.** The bots' decode lag exceeded its
limit of 100 ms in all of them, and their lag exceeded 2 ms in one. The servers used 14 of their 16 cores,
but late acknowledgements may have added to the overload; the two were not separated.
