# A lagging node reset a widened field

- **Found by** an independent model tester of the tools.
- **Symptom.** An edit changed a field from `integer` to `number`. A node that had not loaded it read a saved
  1000.5 as the default, and saved 1 instead of 1001.5.
- **Cause.** Widening raised neither the type's version nor its revision, so earlier scripts did not wait.
- **Fix.** It raises the revision, which covers messages, handoffs and loans alike.
- **Test.** `FieldEditTest.NodeWithAnEarlierDefinitionDoesNotResetAWidenedField`, which failed before.
- **Cost.** Such an edit now rewrites each live object of the type once.
