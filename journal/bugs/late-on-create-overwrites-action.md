# A deferred `on_create` overwrote a confirmed action

- **Found by** an independent model tester of the fixes to the log and its tools.
- **Symptom.** During an apply above 512 KiB, or after its interruption, an action set a field of a new object.
  `on_create` then reset it. The object's timers and key claims also waited for the next apply.
- **Cause.** [An earlier fix](on-create-precedes-placement.md) deferred `on_create` to the last record, but the object
  was live at once.
- **Fix.** That deferral is reverted, because a lost write is worse than an incomplete `find_nearby`.
- **Rejected.** Actions that wait for the object would wait without a limit after an interruption. Creating the objects
  with a handler last would let a taken key stop an apply midway.
- **Tests.** `ChangePlannerTest.NewObjectsAwaitNoLaterChange` and `late_on_create_overwrites_action.js`.
- **Cost.** `on_create` can again miss a placement of a later record.
- **Sequel.** [The completion point of `apply`](../edit-completion.md) resolved it.
