# A move in flight undid a teleport's heading

- **Found by** an independent model tester of the changes to the clients.
- **Symptom.** With the play page's `confirmMove` calls and an 80 ms round trip, 8 of 20 teleports lost their heading.
- **Cause.** Every move carried a heading, which the TypeScript client took from its last frame if the caller gave none.
- **Fix.** Such a move has `keeps_heading`, unless it may replace an unsaved move that chose a heading. The C++ client
  always requires a heading.
- **Tests.** `fixed/clients/confirm_move_undoes_teleport_heading.js`.
- **Cost.** One field of the client protocol.
- **Found by a model tester of the fix.** A move with the heading from before a teleport counted as unchanged. It is now
  sent (`fixed/clients/repeated_heading_is_not_sent.js`).
