# A write to an assigned table is saved, or is an error

**Problem.** `player.fields.bills = bills` saves a copy, so release 0.4.0 committed a later `bills[2] = 20` without saving it. Of 1,500
random programs in `RandomAssignmentTest`, 206 broke the rule below with that release's code. That count includes programs whose filled
table it saved.

**Rule.** A handler commits only if each table that it assigned, and each table in one, still has the contents of its last assignment, or is part of a
field. `nimbara.copy_table` states that a copy is intended.

| Option | Result |
|---|---|
| Copy, and ignore later writes (0.3.0) | It loses the second bill. |
| [Keep a reference](bugs/assigned-table-overwrites-field.md) | It loses a paid order when the script empties its cart. |
| [Save only tables that were empty](bugs/write-after-assignment.md) (0.4.0) | It loses the second bill, and needed 195 lines, with digests at each `pcall`. |
| Copy, and reject later writes | Chosen; 156 lines. The same statements mean opposite things in two scripts, so every silent rule loses data. |

**Mechanism.** `AssignmentLog` encodes each table one level deep at its assignment, and compares it when the handler returns. A failed `pcall`
truncates the log. Comparing whole serialized values was rejected without being built: the changed table may be no valid value, and
`{items = cart}` would differ although the cart's own field saves the write.

**Wrong guesses.**

- The first version skipped an assignment once its field had another value. Seed 321 lost a write through that: it assigned a table, wrote to
  it, and then assigned a copy of the field. The exemption is gone.
- The first test required the result of reference semantics from every program without aliases. In 22 of 100,000 programs the script changed the
  field's copy, and then read the original or removed a key that the original lacked at its assignment. The original is unchanged at the end, so the test now requires
  the result of copy semantics from those. All 100,000 pass, and 40,032 of them end with the error.
- One sorted vector of strings per table was too slow. A handler that assigns 1,500 nested tables 100 times, which is near the instruction limit, then failed
  after about 117 ms, which matches the limit of 100 ms of CPU time. With one buffer per table, sorted only for the comparison, its action takes 68 to 117 ms, and 56 to 108 ms in
  0.4.0. Both ranges are of six calls in three alternating runs, on a machine with a load average of 70.

**Cost.** Filling or clearing a table after its assignment worked in 0.4.0, and is now an error that changes nothing. A script that assigns a table to one
field, changes it and assigns it to another still leaves the first field with the earlier contents, which is how a loop reuses a table.

**Planted bug.** `ignore_nested_assigned_table` records only the outer table, and `RandomAssignmentTest` finds it.

**Independent test.** One write was still lost. After `notes = item.fields.notes`, a handler that sent, merged or deleted the item and then wrote to `notes`
ended with `ok`, on one shard and on four. The binding was dropped at the next save, when an earlier write could no longer be told from a later one. The call that removes
an object now moves its tables into `AssignmentLog`. Unlike an assignment, that record excuses no earlier write: a deleted item saves nothing.
`RemovedObjectTest` has five kinds of removal, and each failed before.

The round trip held. Of 32 values, among them the 64-bit extremes, a NUL, a byte order mark and the keys `__proto__` and `object`, 30 came back equal from the
TypeScript client, as a result and as a field. The whole floats -0.0 and 1e15 came back as integers, which the manual states.
