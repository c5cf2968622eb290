# The festival, measured against the baseline

After districts, scripts and the early steps, the festival had no valid run. The only attempt was on a
starved host, where the new code looked worse ([early-steps.md](early-steps.md#on-a-starved-host) lists
those six invalid runs). So c9db760 and the tag `baseline` ran alternately on three new seeds, the
baseline first, on an idle VM with 32 AMD EPYC vCPUs. These are all the runs; each was valid and passed.

| Seed | Commit | vCPU wait, s | Bots' lag p99, ms | Observer p99, ms | Cores | MiB | Stall, ms: node killed | Paused | Leader | Gateway | Steady |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 811 | `baseline` | 1.3 | 0.82 | 70.8 | 2.14 | 595 | 115 | 470 | 182 | 231 | 120.2 |
| 811 | c9db760 | 7.8 | 0.94 | 65.6 | 2.02 | 700 | 84 | 502 | 189 | 156 | 153.0 |
| 812 | `baseline` | 2.0 | 0.79 | 69.8 | 2.13 | 625 | 97 | 498 | 231 | 150 | 119.2 |
| 812 | c9db760 | 1.0 | 0.86 | 62.6 | 1.93 | 724 | 100 | 502 | 198 | 133 | 117.3 |
| 813 | `baseline` | 1.1 | 0.75 | 69.0 | 2.04 | 595 | 108 | 474 | 148 | 200 | 119.1 |
| 813 | c9db760 | 0.9 | 0.88 | 61.3 | 1.91 | 714 | 110 | 474 | 209 | 154 | 109.8 |

- The median observer p99 fell by 7.2 ms, four times the baseline's range. The stage timers agree: the
  p99 of `frame_wait` fell from 14.4 to 5.5 ms. `frame_round` is unchanged and now the largest stage.
- The median CPU time fell by 10%, and still misses the goal of 1.5 cores.
- Memory rose by about 100 MiB in each pair. The cause was not traced.
- Seed 811 misses both the 65 ms and the 120 ms goal. Its VM waited for the host eight times as long as
  in the other two runs of that commit. That may be the cause, but the run was valid, so it counts.
- These runs have no overload, so they don't settle whether the early steps cope worse with it.
- `festival_scripts`, `festival_operations` and `district_corner` were not part of these runs.

`script_benchmark` ran after each run of c9db760. In thousands of actions per CPU second:

| Action | Run 1 | Run 2 | Run 3 | Published before, from another host |
|---|---|---|---|---|
| `toggle_door`, no scripts | 237 | 285 | 279 | 231 to 375 |
| `toggle_door`, scripts without its hook | 281 | 246 | 292 | 231 to 380 |
| `toggle_door`, empty `before_action` | 167 | 148 | 160 | 165 to 191 |
| Empty script | 311 | 304 | 277 | 391 to 411 |
| Payment | 214 | 229 | 192 | 255 to 268 |
| Trade | 52 | 62 | 66 | 70 to 74 |
| Trade among 1,000 other handlers | 41 | 65 | 65 | 56 to 63 |

The first three scripts are 14 to 25% slower than published. Hosts differ by about 15% in CPU time and the
two versions were not alternated, so a regression is neither shown nor excluded.

## Figures that these replace

The baseline on seeds 1 to 3, on another host, had an observer p99 of 67.3 to 68.5 ms, 2.01 to 2.05 cores,
601 to 634 MiB and a steady stall of 118 to 121 ms. The same commit is 2 ms slower here, so only
alternating runs compare.

## History and scripts at f139714

One run each on another idle machine with 32 vCPUs, seed 821. `festival_operations` passed with an
observer p99 of 62.6 ms and a lag p99 of 0.9 ms. It took 2.45 cores; the plain festival was not run on
that machine, so the difference from 1.9 to 2.0 is not attributed. `festival_scripts` was stopped by an
outer timeout of 165 s before it printed a report, so it still has no valid run.

## With rules version 3

Commit 71b5a85, alone on an idle 32-core VM. These runs did not alternate with an older commit, and the
load generator is new, so their latencies can't be compared with those above.

| Seed | Observer p99: steady; all samples, ms | Stall: any; steady, ms | Cores | MiB | Login p99, ms | Bots' lag p99, ms |
|---|---|---|---|---|---|---|
| 201 | 66.9; 68.4 | 512; 114 | 2.15 | 836 | 428 | 0.19 |
| 202 | 61.8; 370.7 | 467; 145 | 1.96 | 823 | 393 | 0.19 |
| 203 | 63.0; 66.6 | 452; 152 | 1.98 | 817 | 368 | 0.19 |

Memory is about 110 MiB above that of c9db760. The cause was not measured; the candidates are the
characters' trails, 16 bytes of motion state per object, and the timing recorder's thread in each process.
