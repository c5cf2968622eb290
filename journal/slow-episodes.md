# How long shared machines stay slow

## Problem

Moving work off a slow machine takes 1 to 2 s, so it helps only if episodes last longer. A model of ten
shards gave a p99 of 84 ms with 20 s episodes, but 136 with 3 s episodes, or 112 with a hedged feed.

## Method

`scenarios/episodes/probe.js` ran on every machine of a rehearsal at festival load. It records how late
it wakes for each 50 ms slot. `summarize.js` calls a second slow if a wake-up in it exceeds a threshold,
and joins slow seconds that are at most 2 s apart into an episode.

## Results

| Machines | Threshold | Episodes (late slots) of up to 1 s | 3 s | 10 s | 30 s | Longer | Correlation of pairs: median, maximum |
|---|---|---|---|---|---|---|---|
| 14 of 8 vCPUs, 230 s | 10 ms | 2 (2) | 0 | 0 | 0 | 0 | |
| | 3 ms | 49 (50) | 11 (34) | 4 (15) | 0 | 0 | -0.01, 0.33 |
| 42 of 1 to 8 vCPUs, 170 s | 10 ms | 10 (11) | 1 (2) | 0 | 0 | 0 | |
| | 3 ms | 225 (236) | 64 (154) | 34 (172) | 4 (86) | 0 | -0.02, 0.57 |

In the second run the median machine was over 3 ms late in 0.3% of its slots, and the worst in 3.3%.
That run also had injected faults, which the probe's own process did not get.

## Conclusion

- Delays over 10 ms were 15 of 207,000 slots, nearly all of them single slots. They can't reach a p99, and
  nothing can move away from them.
- Smaller delays are short and independent between machines, but their rate is a property of the
  machine: two of the first 14 had three quarters of the late slots. That is a case for moving.
- So work moves ([slow-leader.md](slow-leader.md), [slow-nodes.md](slow-nodes.md),
  [slow-gateways.md](slow-gateways.md)), and the [hedged feed](hedged-feed.md) stays out.

The hosts were quiet in both runs. The machines with 18 to 26% of steal in [scaling.md](scaling.md) did not
recur, so the length of heavy episodes is still unknown.

A wrong guess: that the steal counter would find the slow machines. It read 3 to 44% of the CPU demand in
the first run, and a machine with 32% was over 3 ms late in only 0.09% of its slots.
