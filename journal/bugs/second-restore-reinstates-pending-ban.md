# A second restore reinstated a script's lifted ban

- **Found by** an independent model tester of earlier leads.
- **Symptom.** A script's ban was pending at a first restore, and lifted before the time of a second one. It came back.
- **Cause.** A restore marked only saved bans as inherited, and the staff log has no ban of a script.
- **Fix.** A restore applies the pending commands to the rows and copies first, so that they get the mark too. Their
  messages only bring the outcome.
- **Test.** `fixed/users/k6_second_restore_reinstates_script_ban.js`.
