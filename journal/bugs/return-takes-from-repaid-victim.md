# A return took units from a repaid victim

- **Found by:** an independent model tester of the return fixes.
- **Symptom:** A thief repaid one victim partly with the unit of another, whose return took it although an accomplice had equal ones.
- **Cause:** The queue order alone decided which units of a mixed stack went into the repayment.
- **Fix:** If traced units have settled their holder's loss, the return takes the surplus units of that loss instead. `Restore.repaid_transfer` names it, so that later traces know which units left.
- **Rejected:** Exchanging identities at each repayment: every trace would depend on all other losses. Substituting units that never shared a stack with the traced ones: an accomplice's old gift to the thief looks like a loss, so the return would leave the stolen units with the accomplice and take a bystander's.
- **Failed attempt:** Without the condition of a shared stack, the open script passed. With the same entries and only the second transfer returned, the return took the 4 units of the uninvolved player and left the stolen ones with their holder.
- **Test:** `return_takes_from_repaid_victim.js` and `returns_agree_with_model.js` in `tests/system/reproductions/fixed/`.
- **Cost and limits:** One ledger for each of up to 32 holders. Without such surplus units the return takes the stolen units themselves, and the holder's loss is unpaid again: `tests/system/reproductions/open/return_undoes_repayment_with_stolen_units.js`. Its entries are the same as those of the rejected case, so no rule can get both right.
