# A page had half of a transaction

- **Found by** an independent model tester of goods and scripts.
- **Symptom.** A timer added two balances whose sum was always 1,000, and got 840.
- **Cause.** The present state of every touched object replaced its saved entry, and firing a timer touches its object.
- **Fix.** Only an entry whose values the handler has changed is replaced, and its former values then count as read.
- **Regression.** Handlers that each paid into one record and queried then ran serially
  (`fixed/handlers/payments_before_query_run_serially`). So a credit or an assignment that leaves the entry in its position is
  now applied to the saved entry, and counts as no read.
- **Tests.** `fixed/handlers/page_mixes_own_object`.
- **Cost.** A handler that changes a listed object before its query repeats the query if that object changes.
- **Second regression,** by a model tester of the clients. A rerun's assignment made no difference if another handler had just assigned the
  same value, so the older page showed the overwritten one. Every assigned field now replaces the entry's
  (`fixed/handlers/page_lacks_own_assignment`). Hashing whether an assignment differs was rejected: it would repeat unrelated queries.
