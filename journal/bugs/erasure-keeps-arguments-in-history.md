# The history kept the arguments of an action that names an erased user

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** An `invoke` had the buyer and her address in its arguments. The event of that transaction kept both after her erasure.
- **Cause.** The erasure's scan read only an action's target and a return's recipient.
- **Fix.** It also reads the objects in a script's arguments. Truncated arguments now list their first 8 objects, and the scan searches
  the truncated text too.
- **Tests.** `fixed/erasure/erasure_keeps_invoke_in_history.js`; `MigratedErasureTest.FindsTheCharacterInTheArgumentsOfAScriptAction`.
- **Cost.** Another player's action with the user in its arguments loses them, as one with the user as its target does.
- **Incomplete at first.** A tester of that fix rebuilt the history, which sent such entries to a webhook before the scan had run. One function now
  checks each new entry too (`fixed/erasure/rebuild_sends_erased_arguments_to_webhook.js`).
- **A ninth object** was in no list, as that tester showed. The list now has the 8 lowest distinct ids, which puts characters before the items that
  nodes create, and truncated arguments with more objects keep no text (`fixed/erasure/erasure_misses_ninth_object.js`).
- **Beside 8 lower ids,** the payloads of such an entry stayed. A complete list in each entry would let any player copy kilobytes into each event of an
  action, and a table of lists would need its own budget. So the last event of each name has the complete list, which the event budget charges and drops
  last, and an erasure redacts that event's whole transaction (`fixed/erasure/erasure_misses_ninth_character.js`). An entry of 0.6.0 has lost the further
  ids, and only a rebuilt history has them.
