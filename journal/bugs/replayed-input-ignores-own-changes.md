# Replayed inputs ignored changes that the node had made

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** A payment went to the id of an undone run, and concurrent teleports of a borrowed car and turns of a
  statue were lost.
- **Cause.** `get_world_field` replayed a value that the transaction itself had assigned. A pose's version changed
  neither with a teleport inside a loan nor with a new heading.
- **Fix.** The run's own assignment is read directly, and both changes raise the version.
- **Tests.** In `fixed/handlers/`: `world_field_returns_id_of_undone_run`, `borrowed_position_ignores_teleport` and
  `query_replays_heading_after_teleport`.
- **Cost.** None.
