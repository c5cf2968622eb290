# A dial never reached a host's second address

- **Found by** an independent model tester of the client libraries.
- **Symptom.** The C client never logged in if the first address dropped packets.
- **Cause.** The addresses were tried in turn, and the client's timeout is shorter than the kernel's.
- **Fix.** `ConnectionRace` starts a further attempt every 250 ms. The servers' dials use it too.
- **Test.** `fixed/clients/c_client_ignores_second_address.js`.
