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

## Release 0.6.0

`node scenarios/summarize.js --seed 9911 festival` ran on a VM with 32 EPYC vCPUs, alternately on 0.5.0 (5ae1184b) and on 0.6.0 (e236af6b),
without a warmup. The rows are in the order of the runs, and none was left out. Times are in ms unless a column says otherwise.
The stages are `step`, `commit`, `frame_wait` and `frame_round`.

| Release | vCPU wait, s | Verdict | Steady p99: observer; moves | Longest stall | Cores; MiB | Plaza, kB/s | Stage p99s | Bots' lag; decode lag; cores |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 0.67 | Pass | 67.09; 65.66 | 337.6 | 1.899; 718 | 50.68 | 2.138; 3.596; 2.435; 19.48 | 0.621; 5.995; 2.083 |
| 0.6.0 | 175.36 | Fail, and invalid: P23, observer p99, completeness 0.9937 | 333.2; 276.9 | 864.1 | 2.222; 751.1 | 43.55 | 13.78; 27.55; 25.27; 92.68 | 2.219; 8; 2.005 |
| 0.5.0 | 39.4 | Pass | 84.18; 87.8 | 428.2 | 2.132; 732.2 | 51.63 | 4.664; 9.741; 4.277; 28.77 | 0.855; 7.477; 2.267 |
| 0.6.0 | 20.27 | Pass | 71.72; 78.55 | 492 | 2.16; 760.6 | 43.5 | 2.233; 4.096; 2.896; 30.05 | 0.628; 2.617; 1.991 |
| 0.5.0 | 2.95 | Pass | 67.94; 68.19 | 410.1 | 2.15; 730.6 | 50.92 | 2.233; 4.096; 2.773; 20.35 | 0.639; 6.391; 2.354 |
| 0.6.0 | 1.45 | Fail: P23, completeness 0.9987 | 70.87; 74.64 | 451.2 | 2.371; 756 | 43.58 | 2.233; 4.096; 2.896; 34.22 | 0.638; 2.618; 2.211 |

Other tenants of the host disturbed the second run, and to a lesser degree the third and the fourth. They do not explain the failure
of the last run, whose vCPUs waited 1.45 s. Its cause is not traced. In the runs with a wait below 3 s, `frame_round` has a p99 of 34 ms against 19 and 20 ms.

Only the summary lines were kept. They omit the p99 over all samples, the stall of each fault, and the completeness of a passing run.

The release's final code (db5a16d4) then ran alternately with ee7b0b4e, with the same seed. All six runs passed, and no run's vCPUs waited for over 0.8 s.
So the failed run did not repeat; its cause is still unknown.

| Measure | ee7b0b4e | db5a16d4 |
|---|---|---|
| Observer p99, steady, ms | 67.9, 69.2, 67.9 | 68.3, 70.1, 69.2 |
| Longest stall, ms | 535, 355, 343 | 384, 372, 407 |
| CPU of all servers, cores | 1.98, 2.07, 2.06 | 2.10, 2.10, 2.05 |
| `frame_round` p99, ms | 25, 28, 26 | 31, 31, 23 |
