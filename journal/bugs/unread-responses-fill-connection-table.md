# Unread responses filled the connection table

- **Found by:** a model that read the code.
- **Symptom:** Clients of one address that did not read their responses kept other addresses out for 30 s at a time.
- **Cause:** A connection could not be evicted during a write.
- **Fix:** It can be evicted 2 s after the write began.
- **Test:** `HttpServerLimitTest.EvictsAClientThatDoesNotReadItsResponse`.
- **Cost and limits:** While the table is full, a slow download of the address with the most connections may be closed.
