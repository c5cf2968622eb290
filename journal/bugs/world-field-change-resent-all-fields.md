# A change of one world field resent all of them

- **Found by** an independent model tester of the code.
- **Symptom.** A lone client got 632 kB/s, although the limit is 250.
- **Cause.** A frame had all fields or none, also a throttled one.
- **Fix.** A client that asks for it gets only the changed fields. A throttled frame has them only together with an
  action's result.
- **Test.** `ClientWorldFieldsTest.FrameHasOnlyTheChangedField` and
  `fixed/views/world_field_change_resends_all_fields.js`.
- **Rejected.** A new client protocol would have made every game rebuild its client.
