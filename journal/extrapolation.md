# Extrapolation and corrections

## Problem
The TypeScript client moved each object toward its last saved pose over one update interval plus 50 ms. A car at 30 m/s therefore trailed by
8 m at the mid interval, and by calculation 17 m at the far one. The C++ and C clients had no smoothing. A game with its own physics could not tell
that the server had refused a pose.

## Displayed poses
| Option | Verdict |
|---|---|
| A buffer of snapshots, shown one interval late | Not built: it has the same lag, and needs a synchronized clock. |
| Extrapolation to the present | Not built: a near player would overshoot at every stop. |
| Extrapolation to one step before the present (kept) | A row's velocity is the last step's displacement, so one formula interpolates near objects exactly and extrapolates the others. |

`bench/typescript/display_lag.js` ran three times alternately with each client, on three cores of a busy machine. These are the distances between
the driver's own pose and the observer's display:

| Distance from the observer | Before: p50; p99 | After: p50; p99 |
|---|---|---|
| 25 m | 3.4; 3.5 m | 1.9; 2.1 m |
| 70 m | 7.9; 8.1 m | 2.1 to 2.3; 3.0 m |
| 200 m | 7.9; 8.1 m | 2.2 to 2.5; 3.0 m |

The equal figures for 70 and 200 m show that this small world sent the far car at the mid interval, so the far interval has only test vectors.
The cost is an overshoot of up to one interval when a distant object stops at once.

A step that adopts pose reports is longer or shorter than the mean, depending on their arrival. Extrapolation would multiply that noise by ten, so
the mean speed since the last pose limits the velocity.

**Wrong guess:** the first version took the tick gap for the elapsed time, as the predictor always had. Actions take ticks too, so both now use the frame's slot.
Three more runs after that change had a p50 of 1.9 to 2.4 m, and a p99 of 2.2 to 3.2 m.

The C++ client starts a track at the first request for an object's pose, so the load generator's bots keep none.

## Corrections
A message from the node could be lost in a failover. The client instead compares the saved pose with its report of the saved sequence, so a correction
depends only on saved state. Without a level the server moves toward a report, so a distance is a correction only once it stops shrinking.
