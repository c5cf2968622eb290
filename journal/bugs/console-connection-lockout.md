# One address could hold all of the console's connections

- **Found by** reading the code, and then reproduced.
- **Symptom.** After 600 idle connections from one address, without a token, `nimbara staff log` got no answer.
- **Cause.** The limit of 512 was shared in order of arrival.
- **Fix.** A full server closes the oldest idle connection of the address that has the most. The map and the metrics use
  the same server.
- **Rejected.** A fixed limit per address, which would also limit a proxy.
- **Tests.** `fixed/console/idle_connections_block_console.js`.
- **Cost.** One pass over at most 512 entries per accepted connection. 512 addresses can still fill the table.
