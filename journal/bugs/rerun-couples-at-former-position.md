# A rerun coupled a player at a former position

- **Found by** an independent model tester of the client record.
- **Symptom.** A player who was teleported to a moving bus and coupled to it rode 5 m behind it.
- **Cause.** The teleport used the bus's replayed pose, and the coupling the present one.
- **Fix.** `couple` first moves an object that the handler has placed by as much as the other has moved since its replayed
  pose.
- **Tried and undone.** The present pose as the destination. A model tester of that fix showed that the script then read
  other positions than the saved ones (`fixed/handlers/rerun_misses_object_created_at_moving_one`).
- **Tests.** `fixed/handlers/rerun_couples_at_former_position`.
- **Cost.** None.
- **Incomplete at first,** as a model tester of the clients showed. `couple` read the other's pose again, which is not replayed after a
  lookup, and it skipped a trailer that the handler had just moved. `ReplayOffsets` now keeps the offsets as of each placement
  (`fixed/handlers/lookup_before_couple_leaves_rider_behind`).
- **The opposite error,** by the same tester. A handler that only measured a distance had its fixed placement moved. Now only a read of
  `position`, or an object as the destination, counts (`fixed/handlers/couple_shifts_fixed_placement`). Whether computed coordinates derive
  from such a read can't be known, so the manual states that the offset is kept. Moving the other object back instead would need no guess,
  but would pull a bus back at each boarding.
- **Two more cases,** by a model tester of that fix. The latest read of any member now decides for its group, and a search entry counts as a
  read (`couple_shifts_present_placement`, `search_position_leaves_rider_behind`).
