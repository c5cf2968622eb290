# A wider view did not reach standing players

**Found by** an independent model tester of the operator's tools. After an edit raised `mid_radius_m` to
300, a prop at 250 m stayed out of a connected player's view until the player moved 8 m.

**Cause.** A view chooses its cells again when the definition's version changes. The gateway read that
version from the clients' copy of the definition, in which it is always 0.

**Fix.** It uses its own count of the changes of that copy.

**Test.** `tests/system/reproductions/fixed/world_edits/view_edit_skips_connected_players.js`. **Cost:** each view chooses its cells
once after an edit that clients see.
