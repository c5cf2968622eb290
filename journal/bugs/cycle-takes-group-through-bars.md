# A cycle took a group through bars

- **Found by** an independent model tester of the game's rules.
- **Symptom.** An escort walked along a barred vault, so that its two captives were inside. One of them grappled the escort, and all three ended up in the vault.
- **Cause.** A cycle follows its preferred anchor. That member became the steering root although it was behind the bars, and the others were moved to it.
- **Fix.** A coupling that would make such a member steer is `OBSTRUCTED`.
- **Tests.** `fixed/game_rules/cycle_takes_group_through_bars`.
