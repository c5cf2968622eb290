# Two distant objects left a view

- **Found by** a model developer in `borders.toml` on four shards with 8 nodes and seed 6
  ([sweeps-of-rules-3.md](../sweeps-of-rules-3.md)): two objects 240 m away left a view at 15 s, while the crowd teleports.
- **Reproduction.** That seed showed nothing again, on 0.3.0 or now. A variant without faults, in which the crowd teleports
  every 5 s and grapples five times as often, showed it in its first run on each: always two objects at once.
- **Cause.** The checker. In both traced runs two players were grappling, and their teleports were 13 and 26 ms apart.
  The first took the pair over 1 km away, and the second back into the observer's range. The gateway correctly removed
  it, and added it again. The checker saw only the state at the end of each round, so it missed the absence. The original
  run was not kept, so its cause is inferred from the equal symptom.
- **Fix.** A teleport out of the range ends an object's stay in the required view, as a logout does.
- **Tests.** `DoubleTeleportTest` accepts that removal, and reports one after two teleports within the range. Both saved
  runs now pass. No server changed.
- **A wrong guess** of the first report was the defect at a gateway switch. The traced observer never switched.
