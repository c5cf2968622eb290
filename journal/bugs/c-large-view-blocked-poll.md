# A large view blocked `nimbara_poll`

- **Found by** an independent model tester of the client libraries.
- **Symptom.** The poll with the first frame of 7,000 large objects took over 500 ms.
- **Cause.** It converted every state to JSON at once.
- **Fix.** A poll converts for 100 ms, and the update is delivered once it is whole.
- **Failed attempts.** Delivering the converted objects first was considered. It would show parts of groups.
- **Test.** `fixed/clients/c_large_view_blocks_poll.js`.
- **Cost.** Such a view reaches the game some polls later.
