# A C++ game got each correction twice

- **Found by** an independent model tester of the client libraries.
- **Symptom.** A game that reported its pose in `handle_frame` reported the former pose once more.
- **Cause.** `handle_correction` followed `handle_frame`.
- **Fix.** It precedes it, as in TypeScript.
- **Test.** `fixed/clients/cpp_correction_repeats_after_frame_report.js`.
