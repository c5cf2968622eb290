# The migration skipped the users of a district that started late

- **Found by** an independent model tester of the upgrade from 0.5.0.
- **Symptom.** A district started 10 s after shard 0. In its next outage, a stored user could not play a character in
  another district, as 0.5.0 had allowed.
- **Cause.** The background pass used the timeout of a gateway's request, 5 s, but unlike a gateway it asked only once.
- **Fix.** Its job lasts until every character has reported. The pass pauses at 1,024 jobs, as was intended.
- **Test.** `fixed/users/late_district_skips_user_migration.js`.
- **Cost.** One query per second for each waiting user while a district is down.
