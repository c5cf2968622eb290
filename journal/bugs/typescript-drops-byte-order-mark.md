# The TypeScript client dropped a leading U+FEFF

- **Found by** a model review, as a lead.
- **Symptom.** A text that starts with U+FEFF arrived without it, and so equalled another text.
- **Cause.** Protobuf-ES decodes with a default `TextDecoder`.
- **Fix.** The client configures one with `ignoreBOM`.
- **Tests.** `tests/typescript/session_test.js`.
- **Cost.** Protobuf-ES has only a global setting, so the program's own messages keep the character too.
