# Destroying a client during `exit` crashed the game

- **Found by** an independent model tester of the client libraries.
- **Symptom.** An `atexit` handler or a global client corrupted the heap.
- **Cause.** The close frame used `thread_local` buffers, which are destroyed before both.
- **Fix.** All such buffers of the client come from `get_thread_scratch`, which creates them again.
- **Test.** `fixed/clients/client_destroyed_at_exit_corrupts_heap.js`.
