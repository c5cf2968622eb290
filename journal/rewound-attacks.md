# Rewinding the target of an attack

**Problem.** An attack hit wherever its target was when the message arrived, and had no direction. No script saw whether it had hit, so a kill feed
credited an attacker behind a wall.

| What names the moment that the shooter saw? | Consequence |
|---|---|
| A tick with a fraction | Ticks are not times: each action batch takes one. A client also extrapolates, and gets only every 4th or 10th step of a distant target, so it displays positions that no tick has. |
| The displayed position (kept) | It works with any interpolation. The server rewinds to the nearest saved position. |

The displayed position decides only whether the aim was good, which an aimbot fakes anyway. Range and cover apply to the saved bodies.

| Who has the earlier poses? | Consequence |
|---|---|
| The shooter's gateway | It would keep a history of every mirrored object, on its hottest path. |
| The target's owner (kept) | It records a keyframe only when a velocity changes, and only in a world with a weapon type. The steps precede the damage in its session, so they are saved first. |

A handoff saves the path in the server section. For an NPC on a straight leg it saves nothing, because a rebalancing would otherwise add thousands of transactions; the
new owner extends the velocity backwards. A takeover loses the path.

In 40 simulated runs at a round trip of 150 ms, 53,357 of 53,362 hits on screen counted.

`before_damage` runs in the transaction that consumes the attack. `on_incapacitation` is a kept call, because a script's `change_health` can cause it in the middle of
another handler. A message to oneself was rejected: after an error it returns, and waits for an `on_message_return` that nobody has.

The rate limit ignored a saved time that was too far ahead for the current interval. With an interval for each weapon, a pistol would have cleared the delay of a
rocket launcher, so the bound is the longest interval of any type.

## Hits and pose reports in the simulator

`simulator_tests --gtest_filter='*LevelCombat*'` runs the production servers and the C++ client on a simulated network, with a round trip of
125 to 175 ms. Eight players run, turn twice a second and jump on the demo level.

| With `NIMBARA_LEVEL_SEED_COUNT=20` | One shard | Four shards |
|---|---|---|
| Hits on the shooter's screen that count | 26,349 of 26,353 | 27,008 of 27,009 |
| Honest [pose reports](../docs/guides/levels.md#movement) that are refused | 34 of 120,575 | 22 of 122,023 |
| Cheating pose reports that are adopted, in one run | 0 of 10,000 | 0 of 10,000 |

The honest players use the server's capsule controller at 60 Hz. No other engine's reports have been measured.
