# Text that is not UTF-8 broke a JSON log

- **Found by** an independent model tester of the console.
- **Symptom.** A refused chat line added a plain line of Protobuf.
- **Cause.** Protobuf wrote to standard error by itself.
- **Fix.** Its messages go to the program's logger. Those about a parsed text have the level debug, because any client
  can cause them.
- **Tests.** `invalid_text_breaks_json_log.js`.
- **Cost.** None.
