# A full disk left half a line in `erasures.txt`

- **Found by** an independent model tester.
- **Symptom.** Every erasure and backup then failed, and the console did not start.
- **Cause.** A partial append stayed.
- **Fix.** A failed append is truncated, under a lock. The console lists the erasure later, from shard 0's mark.
- **Test.** `fixed/erasure/full_disk_damages_erasure_list.js`
