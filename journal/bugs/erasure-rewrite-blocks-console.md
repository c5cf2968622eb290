# The rewrite of a large history blocked the console

- **Found by** the model that fixed the erasure.
- **Symptom.** Queries got status 503, and commands stayed pending, for about 5 s per GB.
- **Cause.** The rewrite ran on the thread that follows the log.
- **Fix.** It has its own thread. After 1 s, the second copy of the state that serves a stopped district answers meanwhile,
  which costs that copy's memory.
- **Test.** `fixed/erasure/rewrite_blocks_console.js`
