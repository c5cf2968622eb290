# What the fixes since 0.5.0 cost

`scenarios/summarize.js --seed 9905 festival` ran on 32 idle vCPUs, alternately on 0.5.0 (5ae1184b) and on a2719671,
three times each. All six runs were valid and passed.

| Measure | 0.5.0 | a2719671 |
|---|---|---|
| Observer p99, steady, ms | 68.1, 68.9, 67.2 | 87.9, 67.8, 68.5 |
| Observer p99, all samples, ms | 68.3, 80.2, 67.3 | 117.9, 112.0, 198.6 |
| CPU of all servers, cores | 1.82, 1.93, 1.96 | 2.15, 2.23, 2.02 |
| Stall of a paused node, ms | 319, 325, 378 | 381, 373, 458 |
| Stall of a killed gateway, ms | 218, 309, 320 | 370, 290, 267 |
| View completeness | 0.999989 to 0.999998 | 0.999983 to 0.999985 |

`festival_level` first ran once, on a2719671, and failed with a steady p99 of 108.4 ms. It then ran alternately on 0.5.0 and on 4ac60779,
with seed 9907.

| Measure | 0.5.0 | 4ac60779 |
|---|---|---|
| Verdict | Fail, while its vCPUs waited for 47 s; pass; pass | Three passes |
| Observer p99, steady, ms | 123.6, 65.5, 68.7 | 76.2, 70.8, 79.1 |
| Observer p99, all samples, ms | 122, 66, 68 | 100, 88, 112 |
| CPU of all servers, cores | 2.26, 2.07, 2.12 | 2.67, 2.59, 2.53 |

After the fixes of overload, stopped districts and the history (665ce8e4), these ran with seed 9908, without 0.5.0 beside them. All passed.

| Scenario | Steady p99, ms | p99 of all samples, ms | Longest stall, ms | Cores |
|---|---|---|---|---|
| `festival`, three times | 70.6, 71.8, 70.8 | 81, 98, 109 | 379, 401, 344 | 2.06, 2.19, 2.23 |
| `festival_30_nodes` | 68.0 | 89 | 481 | 2.62 |
| `festival_level` | 71.8 | 88 | 382 | 2.72 |
| `starved_leader` | 57.9 | 575 | 796 | 1.57 |

An earlier comparison with ae8123c3 and seed 9904 was disturbed by other tenants of its host. There, 0.5.0 passed three
times. The newer commit passed once, with a completeness of 0.9992, and twice violated P23 while its vCPUs waited for
57 s and more. 0.5.0 passed with a wait of 25 s.

The cost is not traced to single fixes. The gateways' share is in [complete-views.md](complete-views.md).
