# Game timers in the audit

## Problem

At 71b5a85, `tests/audit/run.sh --scripted --long --seed 6054` failed once on an idle machine:
`timer_fired for token 13575 takes 6279 ms, 2.0 s after overload:node`.

The timer had the `"game"` clock and a delay of 1,461 ms, which is 29.2 steps. It was set 0.6 s into the
overload. Its character stayed in one partition, which stepped about every 258 ms, at saved clock
rates that fell from 50% to 19%. The timer fired in the 30th step after its start, 7,740 ms later.

That is the rule of `docs/guides/scripting.md`: the game clock slows with the object's partition. The audit was
wrong, because it ignored the timer's clock and expected every timer after `delay_ms` of wall time. At 20%,
only a delay above 1,250 ms exceeds the 5 s limit, and the workload draws at most 1,500 ms, so the failure is rare.

## Options

Only the last one was built.

| Option | Judgement |
|---|---|
| Raise the limit, or exclude the time of an `overload` fault | Also accepts late wall timers, messages and timers of other partitions. |
| Count the partition's steps | Accepts any interval between steps, even if the saved rate is 100%. |
| Divide the delay by the lowest saved rate | One slow step would extend the whole delay. |
| Integrate the saved rates of the character's partition until the timer is due | Chosen. A step's rate applies to the time since the previous step, up to the 9 slots that a rate includes of a stall. The 5 s limit is unchanged. |

The saved rate is a moving average, so at the start of an overload the audit's due time is earlier than
the node's. That difference counts toward the 5 s.

## Result

| Check of the same record and dumps | Longest script delay | Verdict |
|---|---|---|
| Before | 6,279 ms | 1 violation |
| After | 2,031 ms | Passed |

Two of the seven cases of `tests/audit/timer_deadlines.test.js` fail without the change. The other five
assert that no deadline moves for a wall timer, the full rate, another partition, batches without a step,
or dilation after the due time.
