# A trailer's rider attacked inside a sealed room

- **Found by** an independent model tester of the game's rules.
- **Symptom.** A rider whose trailer was towed into a sealed room hit a player there, although `give` was obstructed.
- **Cause.** [The steering root's line of sight](trailer-rider-reaches-through-wall.md) was tested for actions with a present target. An attack
  is a message, and had only the attacker's pose.
- **Fix.** The message of such an attacker has the steering root's position too, and the target's owner tests that line.
- **Tests.** `fixed/game_rules/trailer_rider_attacks_in_sealed_room`.
- **Cost.** One field in the message, and the test of a way for each attack of a moving member with an offset.
