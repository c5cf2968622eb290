# Erasures missed data from before the upgrade

- **Found by** an independent model tester of upgrades.
- **Symptom.** The history kept what a user's `on_create` or timer had emitted under 0.5.0. What an erasure of 0.5.0 had
  missed in the two databases stayed for good.
- **Cause.** That release saved no cause of those handlers. A completed erasure was reviewed only against the city.
- **Fix.** The migration marks every erasure as incomplete, so the console repeats it. The rewrite follows the user's
  old `transfer.create` entries to its roots, and redacts their `on_create` and, for each event name, their first timer.
- **Rejected.** Redacting every timer of those roots, or of all objects that the user has touched: it would destroy
  routines and other users' entries. Who set any other timer is in no saved data once the log is trimmed, so those
  events remain a known issue.
- **Test.** `MigratedErasureTest`
- **Cost.** A city with erasures rewrites its databases after the upgrade, once per 256 characters. A routine of such a
  root loses its first payload.
- **Regression.** An independent model tester found that this also redacted another player's timer from after the
  upgrade. An entry with a saved cause is now skipped. Test: `KeepsALaterTimerOfAnotherPlayer`.

## Why the other timers' events stay

`MigratedErasureTest.EntriesWithoutCausesAreEqualWhoeverHasSetATimer` extracts two histories, in which Ada and Bob act on one placement, and
one of them sets its timer. Without causes, the entries are equal. The timer is gone once it has fired, and so is its record once the log is
trimmed. Ada's erasure must redact the event in one history, and keep Bob's text in the other, so no erasure is right in both. Matching the payload
with the arguments of her actions decides nothing either: a script may take the text from any field, and both may have typed the same.

The console now logs how many such events an erasure keeps. While the log still has the records, a rebuilt history has their causes.
