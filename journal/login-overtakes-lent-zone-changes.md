# A login overtakes a lent character's zone changes (open)

- **Found by** an independent model tester of the district fixes, as a regression of the login during a loan.
- **Symptom.** The handlers run as logout, login, enter, leave, although the character crossed the zone first.
- **Cause.** `save_presence` applies the present login epoch with the oldest saved pose.
- **Not fixed.** Each saved pose needs its login epoch, which is a new stored field. Reporting the login after all poses would misorder the
  later zone changes instead. The login during a loan stays, because the player was otherwise locked out for the whole outage.
- **Test.** `open/login_overtakes_lent_zone_changes.js`.
