# Why snapshots saturated the feed

## Problem

With [10,000 players](ten-thousand-players.md), the leader's feed stage sometimes stayed at 100% of a CPU after a failover or a mass
login, and the city did not recover. The guess was a loop of paused subscribers and resets. Run 7 showed a further symptom: when all
bots logged out, the stage's mailbox reached its 128 MiB, and the leader ended every subscription.

## Cause

The feed [keeps no copy of the world](replica-stages.md#the-feeds-state). Apply copies the topics of a request in parts of 2,048 objects, and
the feed applies every later step to the earlier parts until the last one has arrived. The copies of all subscribers took turns, part by part.
So the cost per second was that of all unfinished copies, and the longer they waited, the less time remained to finish them.

## What was tried

| Change | Result on separate machines |
|---|---|
| None | Run 8: after a power loss of the leader, clients switched gateways, and the feed was saturated for 6 s. Its profile had only the copying and encoding of objects. |
| Apply starts a part only while the feed has confirmed all but 4,096 objects, and subscribers share one limit on encoding per poll | With 2 threads per gateway, logins ended and the mailbox no longer overflowed. **With more, runs 15 and 16 never finished their logins:** 70% of the feed's samples were in `TopicCopy::apply_entry`. The window had made each copy slower, and so more of them unfinished. |
| **The window admits whole copies. A copy that has started is finished first, and without a pause.** Small contents that would wait for a queued copy are dropped. | Run 17 logged in with 3 to 4 threads per gateway, and the feed's peak was 74%. |

I had seen that cost when I read the code, and dismissed it because run 8's profile lacked it. That profile was of a feed that recovered.

A topic change of up to 1 MiB is now also encoded without a second copy. That came between the last two rows, and was not measured alone.
In run 19 the feed did not saturate after a power loss of the leader. The [gateways' control loops](gateway-control-loops.md) had changed
too, and no longer moved clients then, so that run does not separate the two.

These were only reasoned about:

| Option | Why not |
|---|---|
| Subscribe each part when it arrives, so that nothing follows the log | A subscriber would hold objects of unanswered topics, which a resumption could leave behind for ever. |
| The subscriber splits its requests | An object that passes from a removed cell to an added one would vanish in between. |
| Follow only the changes, and send all poses with the last part | It makes the cost independent of the wait, but takes one call of up to 50 ms for a whole city. It is the next step if one copy alone proves too slow. |

## Limits

One copy of N moving objects still costs N rows per slot while it lasts, and other subscribers' new cells wait for it. A gateway's probe
waits behind that gateway's own requests, so a long queue still makes gateways look slow.
