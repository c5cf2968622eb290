# An added `on_create` skipped existing objects

- **Found by** an independent model tester of the scripts.
- **Symptom.** Adding `phone.lua` to the example city gave no existing character a number.
- **Cause.** One flag per object stood for all handlers of its type.
- **Attempt, undone** (82e35a2). `apply` matched the handlers of the running scripts with those of the edit by their words, and
  gave the surplus a new generation, which existing objects then ran. Another model tester showed that this paid starter money
  twice and reset fields: after a removed handler was restored with a comment, restored beside its replacement or after an
  upgrade, divided in two, or moved into a function. That is worse than a skipped handler.
- **No fix is possible without handler names.** A rule must tell a new handler from an edited one. Dividing a handler that pays
  1,000 into two that pay 500 must run nothing. Lowering it to 500 and adding a bonus of 500 must run the second. Both edits
  turn the same files into the same files, so no rule on text, file, position or count serves both. Objects of 0.3.0 also lack
  any record of which handlers ran. A name given by the author would decide it, but is a new feature.
- **A narrower rule,** which was not built, would run only the handlers of a new file while all other files are unchanged. It leaves the bug for
  every other edit. It also breaks a world that relies on the manual of 0.5.0, "An object that has run one `on_create` never runs another": a new
  file with a starter bonus would pay every existing character.
- **Fix,** after 0.6.0: such names. An object saves the names that it has run, and a query sends the names that it awaits, because only the scripts know
  them. A kept call saves the names that had completed before it, so its retry repeats none, and includes a handler that was added meanwhile.
  An edit with a further unnamed handler is ambiguous, so `apply` refuses it, where it had only warned.
- **Rejected.** A Lua option for "only new objects". It would stay in the source and mean nothing later, so the decision is a flag of that one `apply`.
- **Tests.** `NamedCreationTest`, and in `tests/system/reproductions`, `fixed/on_create/added_on_create_skips_existing.js`, `query_awaits_named_on_create.js`,
  `fixed/on_create/on_create_runs_twice.js` and `fixed/on_create/on_create_resets_field.js`, which failed with the attempt.
