# An interrupted apply blocked every on_create

- **Found by** the developer of the wait for partial edits, by reasoning.
- **Symptom.** After `apply` was killed between the records of a large edit, actions on objects that awaited `on_create`
  failed until the next `apply`.
- **Cause.** Those handlers wait for all placements of their edit, and only the dead process had the rest.
- **Fix.** `apply` first stores the further records as chunks, which the definition names. If the next one has not come
  after 2 s, the leader of shard 0 proposes them. A record that the log refuses, for a taken key beyond 16 MiB of keyed
  placements, still needs a corrected `apply`.
- **Rejected.** Releasing the handlers after a timeout, when they would miss placements. One record for the whole edit,
  which pauses the log and is limited to 16 MiB.
- **Tests.** `fixed/on_create/interrupted_apply_blocks_on_create`.
  `fixed/world_edits/interrupted_apply_reaches_every_district` shows that the other districts already copied an
  interrupted edit, although the manual said otherwise.
- **Cost.** Such an edit is uploaded twice, and the other shards copy the chunks, at 16 MiB/s.
