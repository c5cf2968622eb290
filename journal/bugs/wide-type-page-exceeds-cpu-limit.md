# A page of a type with 250 fields exceeded the handler's CPU limit

- **Found by:** an independent model tester, from another's lead.
- **Symptom:** An action that only counted a page of 100 such records often ended at the limit of 100 ms.
- **Cause:** `read_saved_field` scanned the saved fields once for each declared field.
- **Fix:** A page's entry reads all of them in one pass.
- **Test:** `tests/system/reproductions/fixed/handlers/wide_type_page_exceeds_cpu_limit.js`. It depends on the CPU's speed.
