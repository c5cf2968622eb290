# A new C++ inspection showed an item of the former one

- **Found by** an independent model tester of the clients.
- **Symptom.** Until its first answer, the inspection of an empty chest had a ring.
- **Cause.** The library hides an inspected item that the inventory has too, and keeps it in case the inventory loses it. `inspect` did
  not discard those items. The TypeScript library has no inspection until the answer.
- **Fix.** `inspect` discards them.
- **Test.** `fixed/clients/cpp_inspection_gets_former_item.js`
