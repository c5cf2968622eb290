# A program with both native libraries aborted

- **Found by** a test of the C interface.
- **Symptom.** `libprotobuf` aborted at start with "File already exists in database".
- **Cause.** `libnimbara.so` and the static client registered the same schemas in one `libprotobuf.so`.
- **Fix.** The shared library has its own copy of the schemas, with another package and path. Linking Protobuf
  statically is not possible: Debian's archive is not position-independent.
- **Tests.** `tests/system/reproductions/fixed/clients/both_native_libraries_abort.js`.
- **Cost.** The client and five schemas are compiled twice.
