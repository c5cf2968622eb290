# A login overtakes a lent character's zone changes

- **Found by** an independent model tester of the district fixes, as a regression of the login during a loan.
- **Symptom.** The handlers run as logout, login, enter, leave, although the character crossed the zone first.
- **Cause.** `save_presence` applies the present login epoch with the oldest saved pose.
- **Fix.** The node keeps a copy of the character for each zone change, and so its login epoch. Reporting the login after all poses would
  misorder the later zone changes instead.
- **Test.** `fixed/handlers/login_overtakes_lent_zone_changes.js`.
- **Cost.** One copy of the character's data per zone change, until the restore.
- **Still open.** The next owner has only the saved poses (`open/takeover_reorders_lent_zone_changes.js`). Their epochs need a new stored field.
