# One large inventory blocked every erasure

- **Found by** an independent model tester of backups.
- **Symptom.** A user with 3 MB of personal items stayed logged in, and no later erasure completed.
- **Cause.** One transaction rewrote the whole root, and exceeded 2 MiB at every retry.
- **Fix.** A transaction rewrites 512 KiB, starting with the root, and sends the command to itself for the rest. Only
  the last one emits the outcome.
- **Test.** `fixed/erasure/large_root_blocks_erasures.js` and `large_container_blocks_erasure.js`.
