# A table with a temporary gap ended its handler

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** A handler that gave away the items of a list, and cleared each entry as it went, ended as `script_error`.
- **Cause.** Each item function, query, message and `pcall` first saved every table of a field, and a sequence with a gap is no value.
- **Fix.** Such a call requires valid tables only of the objects that it reads: an item, its contents and the items of its type, or the
  objects of a queried type. Any other invalid table stays unsaved until the handler returns.
- **Wrong guess.** That `pcall` needs no valid table at all. Its snapshot relied on the limit of the depth, so it now checks that itself.
- **Tests.** `fixed/script_fields/bound_table_is_saved_before_handler_ends`, `TableMayHaveAGapDuringACallThatDoesNotReadIt` and
  `InvalidTableIsAnErrorOnceItIsRead`.
- **Cost.** None.
