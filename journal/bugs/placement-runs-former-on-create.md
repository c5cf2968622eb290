# A new placement ran the former on_create

- **Found by** an independent model tester of the tools.
- **Symptom.** One edit added a shop and its initial balance in `on_create`. The shop got nothing, in 59 of
  60 edits with slowly loading scripts.
- **Cause.** A node gets the objects at once, but loads the scripts in the background.
- **Fix.** `apply` saves the definition's version in each new object with a type, and in `new_character` when
  that changes. Earlier scripts leave them alone (`message-skips-new-handler.md`). Waiting only while a load
  runs would miss a district that has yet to receive the definition.
- **Test.** `ChangePlannerTest.NewObjectsWaitForTheScriptsOfTheirEdit`, which failed before.
- **Cost.** About six bytes per placement. It also caused [action-precedes-on-create.md](action-precedes-on-create.md).
