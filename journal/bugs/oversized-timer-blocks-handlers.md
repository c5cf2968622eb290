# A refused timer blocked the later handlers

- **Found by** an independent model tester of the fixes to scripts.
- **Symptom.** A timer coupled 300 props to an object of another district. It ran at every step without an
  error, and its object got no other timer or message.
- **Cause.** The writer adds operations for such links after the handler. Past the size limit it undid the
  whole transaction, also the removal of the timer.
- **Fix.** After such a refusal, any handler but an action's is invoked once more and fails at once, so it
  gets the usual error, backoff or kept call.
- **Test.** `fixed/handlers/oversized_timer_blocks_handlers.js`, which failed before.
- **Cost.** None.
