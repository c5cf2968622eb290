# A small import file exhausted the memory

- **Found by** an independent model tester of the limits.
- **Symptom.** 210 kB of rows with large quantities ended with `std::bad_alloc`, and so did one placement in `validate`.
- **Cause.** Every stack was created before any limit was checked.
- **Fix.** The reader stops at 4 MiB per row or placement and at 4,096 stacks per holder. One command creates at most 20
  million objects.
- **Test.** `fixed/operations/import_expands_stacks_without_bound.js`.
