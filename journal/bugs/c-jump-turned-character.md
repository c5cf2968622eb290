# A jump of the C and C++ clients turned the character

- **Found by** an independent model tester of the client libraries.
- **Symptom.** A first jump set the heading to 0.
- **Cause.** A jump copies the latest move, with its heading.
- **Fix.** It keeps the saved heading unless a move with a heading is unsaved, as in TypeScript.
- **Test.** `fixed/clients/c_jump_turns_character.js`.
