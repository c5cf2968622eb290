# A page had half of a transaction

**Found by** an independent model tester of the [waiting handlers](../waiting-handlers.md). It was a regression of that
change. Handlers replaced one record by another, and a page had neither.

**Cause.** A query waits for the `on_create` calls that were pending at its start. The page then omitted the objects that
were created during that wait, but showed the other changes of their transactions.

**Fix.** The page has those objects. Waiting for them too would never end while objects are created continually.

**Test.** `tests/system/reproductions/fixed/handlers/page_omits_replaced_record.js`.

Those objects' values were [fixed later](page-precedes-on-create.md).
