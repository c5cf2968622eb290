# An erased user's text stayed in the example's inbox

- **Found by** an independent model tester.
- **Symptom.** The recipient could still read it.
- **Cause.** A table field had only one subject.
- **Fix.** `entries_personal_to` names each entry's. Records would make the inbox depend on another district, and items could be
  traded. Texts from before this edit have no sender, and stay until they are read.
- **Test.** `fixed/example_city/erased_text_stays_in_inbox.js`
