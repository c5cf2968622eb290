# `status` showed a stopped replica as a follower

- **Found by** an independent model tester who followed the manual.
- **Symptom.** For about 0.3 s after its exit, so a script could stop the next replica too early.
- **Cause.** Only a timeout made a replica unresponsive.
- **Fix.** A closed connection does too, and the replica no longer counts as verified.
- **Tests.** `status_shows_stopped_replica_as_follower.js`.
- **Cost.** None.
