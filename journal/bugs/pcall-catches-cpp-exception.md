# `pcall` caught a C++ exception

- **Found by** the model that fixed the scripts, by reading.
- **Symptom.** With a host that throws, a handler continued after `pcall` and committed. Without `pcall` the
  error named a stack overflow. No script is known to cause such an exception.
- **Cause.** Lua catches every exception, and returns the status -1 for one that is not its own.
- **Fix.** That status aborts the handler, like a limit.
- **Test.** `ThrowingHostTest.PcallCatchesNoCppException`, which failed before.
- **Cost.** None.
