# Three script functions contradicted the manual

- **Found by** an independent model tester of the game rules.
- **Symptom.** The instance name `"city"` was an error, `transfer_item` gave an item to an NPC, and `find_by_key` returned an
  object that the handler had deleted.
- **Cause.** Instance 0 has no definition, only `mint_item` checked the holder's kind, and a handler keeps the log's answers.
- **Fix.** One check in each function.
- **Test.** `tests/system/reproductions/fixed/script_fields/script_api_contradicts_world_files.js`, whose three variants failed before.
- **Cost.** A script can no longer move an item into an NPC or a door.
