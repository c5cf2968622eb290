# A page omitted an object that was created for another district

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** Handlers replaced a billboard in another district, and a page had neither the old nor the new one.
- **Cause.** An object in transit without its `on_create` was awaited only if the first round had found it, and
  otherwise dropped.
- **Fix.** A last round asks only the destinations for the later ones. A leader keeps for 5 s the state in which
  `on_create` has left each imported object, because it may be deleted again by then.
- **Rejected.** Reading only the destinations again, which need not end if objects are created in both directions.
- **Tests.** `fixed/on_create/page_omits_object_created_in_other_district` and
  `page_precedes_on_create_of_earlier_object`.
- **Cost.** One more round in that case.
