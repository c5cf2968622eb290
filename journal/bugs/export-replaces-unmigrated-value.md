# An export replaced an unmigrated value with the default

- **Found by** an independent model tester of backups.
- **Symptom.** After `debt` changed from `number` to `integer`, a dormant record's 1200.5 was exported as 0. A renamed
  field had no column.
- **Cause.** The export read each object through the newest fields.
- **Fix.** A first pass finds the saved values of older objects that no present field can hold. Their columns have no
  type, because SQLite would turn the text `007` into 7.
- **Test.** `fixed/backup/export_replaces_unmigrated_value.js` and `export_omits_renamed_field.js`
- **Cost.** The export visits the objects twice.
- **Incomplete at first.** An independent model tester found that a former field with its default was missing, since a
  default is not saved. The export now takes it from the retired field. Test: `export_loses_former_default.js`.
