# The input timeout stopped beside a stopped district

- **Found by** an independent model tester of the record of clients' requests.
- **Symptom.** A driver and its passenger lost their connections while their step waited for a stopped district's doors.
  Both were online 60 s later.
- **Cause.** Silence is counted in steps, and a suspended group takes none.
- **Fix.** Its members time out by the node's clock. A takeover restarts that time.
- **Tests.** `fixed/districts/input_timeout_stops_at_stopped_district.js`.
- **Cost.** One comparison per character and step.
