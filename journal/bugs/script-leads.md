# Leads about scripts that needed no change

Model testers raised these by reading. The model that fixed the scripts checked them against the code and its tests.

| Lead | Result |
|---|---|
| Timers and messages overtake a kept `on_login` | They do. Both also run for an offline character, so a script must handle that order anyway, and the manual promises none. Waiting would let one error stop all of a player's payments. |
| A rejected batch reorders messages | `StoreEditor::roll_back` puts a consumed message at the end of its queue. Each replica that applies the batch does the same, and the manual guarantees no order. Only read: no real node sends such a batch. |
| Chained migrations skip conversions | [Fixed earlier](dormant-migration-differs.md). |
| `pcall` catches the size limit of a value | Fixed earlier: `TableFieldTest.PcallCatchesNoLimitOfAValue`. |
| A reference from a failed `pcall` names the next object | Fixed earlier: `ScriptFailureTest.LaterHandlerDoesNotReuseTheIdOfAFailedPcall`. |
