# Checking levels and combat

**Problem.** On a level the checker tested only the horizontal speed and the passage through a triangle. It accepted any height, any hit in range,
and any refusal for an obstruction.

| Rule | What makes it sound | What it misses |
|---|---|---|
| A body in free air stays below a jump's parabola, at half the gravity | Only steps that move it count as time, so an outage does not. | Any surface within 0.6 m counts as ground, also a wall. |
| No body rests in the air at the end | Its partition has stepped for 3 s since. | A hover that has ended |
| A wandering NPC is near a surface whenever it turns | | The steps in between |
| An action or an unaimed hit has a line of sight, and a refusal has none | | |
| An aimed ray passes the displayed body, which is near the saved one | The bound is the target's recent speed. | |
| The level does not hide the target of an aimed hit | Ten rays between the two bodies are all blocked. | A moving target, whose rewound pose is not in the log |

A node may run an earlier definition than the log, so the rules that need triangles apply only to a level that no edit has replaced. `LevelCombatTest` plants seven bugs, and the checker finds each.

An audit found what these rules and 10,000 random cheats had not: reports sank through a floor beside a wall. The walk along the ground, which excuses late reports, could end
with the body's core inside the wall. A core that is leaving a surface was tested against no other. The walk now ends outside, a velocity move can't deepen an overlap, and the axis is tested by itself.

## Corrections of honest reports

One seed had 7 refusals in 6,099 reports, above the limit of 0.1%. A trace showed that all came from a car that slid around a pillar at 25 m/s: the straight line between two reports cut the
corner, and so did those to the following reports. A passage may now also lead through a point up to 0.45 m beside that line's middle. In 24 runs, that cut the refusals from 43 of 145,493 to 1 of 145,652.

## A replaced level at the gateways

`apply` succeeded while a gateway still checked inspections against the former level. A barrier for gateways would cover only those that the leader knows. Instead, each gateway thread compares its loaded
level with its definition, and withholds an inspection's contents until they match. A download already waited in the same way.
