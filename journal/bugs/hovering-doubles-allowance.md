# A hovering body regained its speed allowance twice in one step

- **Found by** the checker, in the first runs of `ClosedRoomTest`.
- **Symptom.** A body was 2.12 m ahead of its speed limit, where 2 m are allowed.
- **Cause.** In a step without a report, the validator restored a step's allowance. If the body then hovered, the
  server's own move of it restored another one.
- **Fix.** Only a step that the server simulates from its start restores the allowance that way. A push out of a wall
  now counts as distance too.
- **Test.** `ClosedRoomTest.NobodyLeavesTheRoomOrExceedsTheSpeedLimit`.
