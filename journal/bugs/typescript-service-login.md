# The TypeScript client refused a service login

- **Found by** an independent model tester of the clients.
- **Symptom.** The login ended with `protocol_error`.
- **Cause.** The client required its character in the view. The C++ client, which the console uses, does not.
- **Fix.** Such a login gets a `self` with its id and pose.
- **Tests.** `tests/typescript/session_test.js`.
- **Cost.** None.
