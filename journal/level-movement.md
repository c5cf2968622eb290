# Movement on a level

**Problem.** Clients passed a level's walls and floors, and a reported fall stopped in the air. The capsule controller and the pose validator
existed, but their state had to survive a handoff and a takeover.

| Question | Options | Choice |
|---|---|---|
| Where is the state? | A third word in `MotionState` costs 8 bytes for every object. The server section costs a transaction for each jump. | 40 of the 41 free bits of `counters`. They are constant on the ground, so a walker writes none. |
| What does a report do? | Without a level, the server chases it at the speed limit. On a level a chase cuts corners, and leaves a bridge or a staircase. | It is adopted exactly, or refused. A client then derives a correction from saved state, with no new message. |
| How does a jump travel? | A flag is lost when a later move supersedes it, and repeats when the gateway repeats the move. | The sequence of the move that jumped. It applies while it exceeds `last_move_sequence`. |
| Buildings and doors | As boxes for a point, feet 1 cm below a door's base pass under it. | Nearby boxes become triangles. |
| Coupled groups | Testing every member stops a group on any slope, because all share one displacement. | Only the steering root collides, and `grapple` removes the offset. |

Two additions to the validator serve honest clients. If the straight line fails, it walks the capsule along the ground, because late reports cut
a crest. A vehicle may leave a ramp at its climb rate, which is the lesser of what the slope and the reports show.

In 40 simulated runs at a round trip of 150 ms, 56 of 242,598 honest reports were refused (0.023%). [A later trace](bugs/honest-vehicle-reports-refused.md) found the causes.

## Cost

A step that has only the ground nearby skips the substeps. In `level_benchmark`, that cut a step at 8 m/s from 6.8-7.5 µs to 2.3-3.2 µs. The same shortcut gained nothing for
reports, and was removed there.

The table has a quarter of the festival for 40 s without faults, on three CPUs of a **busy machine**. Flat and level runs alternated.

| Three runs each | Nodes, µs per player-second: flat; level | All servers, cores: flat; level |
|---|---|---|
| Without the shortcut | 294, 383, 370; 549, 573, 540 | 0.40, 0.53, 0.53; 0.56, 0.58, 0.55 |
| With it | 325, 382, 357; 514, 503, 499 | 0.46, 0.54, 0.50; 0.56, 0.55, 0.55 |

Before levels restricted movement, the flat city's nodes took 293, 384 and 369 µs in the first row's rounds.

## Wrong guesses
- A body that the server had placed in the air first got no delay. Its client learns that a round trip later, and 259 of 50,000 honest reports were refused.
- With a delay of 0.5 s, every reset of the state was a way to hover: repeated logins, or two players who grapple each other in turn. Both now keep the fall.
- A resting body is a cache that skips the geometry. A car on top of a door stayed in the air when the door opened.
- A driverless vehicle that waited for doors longer than a catch-up covers never continued its fall.
- The checker refilled a body's allowance by slots. A new leader repeats slots, so one of 40 fault runs reported a false excess of speed. A reset in each term hid that, and also one burst per leader change. The checker now counts the slots that partitions repeat.
