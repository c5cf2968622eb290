# A backlog of actions slows the clock before any is refused

## Problem

A node refused every player's action that had waited 2.5 s, at whatever clock rate. A burst that took 4 s lost 7 to 140 actions, and
three players' 180 slow actions lost all but a few. The brief promises a slower clock.

A slower clock frees only the steps' time. Players send as many actions as before, so at twice a node's capacity either half of them
are refused, or the waits grow without bound.

## Options

Only the last one was built.

| Option | Verdict |
|---|---|
| Never refuse | A sustained overload fills every client's queue, and the waits exceed 5 s. |
| A longer limit than 2.5 s | The 5 s leave no room for a burst of 4 s, and any limit refuses some burst that would have drained. |
| Start-time fair queueing | It charges wall time, so one preemption of 200 ms would delay its actor by 200 ms for each waiting actor. |
| **Compare each actor's recent arrivals with its recent runs** | Chosen. A burst has no recent arrivals. An actor that sends more than its turns serve is above its max-min fair share by definition. |

A wait of 1.25 s sets the lowest clock rate through `StepWindow`. A refusal needs a step at that rate, a wait of 2.5 s, and an actor
above its share. The counts of one actor proved too coarse for low rates, so [the growth of the whole backlog decides
those](bugs/short-overload-refuses-actions.md#regressions-many-players-with-low-rates).

Turns of one action each would have put a player with cheap actions above its "share" beside players with slow ones. A turn therefore
continues while it is shorter than a mean action.

## Failed attempt

The first version ended a turn when the poll's 25 ms were spent. Beside actions of 50 ms, the bystander of
`PlayerWithinItsFairShareIsNotRefused` then got half of its time, and was refused. An interrupted turn now resumes in the next poll.

## Cost

One player whose actions alone need a whole CPU for over a second now slows its partition to 11%, until about 2 s after its backlog.
Privileged actions never do.
