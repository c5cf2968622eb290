# A further file reset a type's recent_transfer_count

**Found by** an independent model tester of the scripts. After a feature had added a field to `character`, confirmed
payments were missing from `list_recent_transfers` for good.

**Cause.** The reader of the indexes ran for every section of a type, and also assigned this count, with 0 for an absent
key. The last section won.

**Fix.** The count is read with the type's other settings, from its defining section. The two readers that still run
for every section only append fields and indexes, so no other setting can be reset.

**Test.** `tests/system/reproductions/fixed/world_edits/extended_type_loses_recent_transfers.js`.

**Cost.** None.
