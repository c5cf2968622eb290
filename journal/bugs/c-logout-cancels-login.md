# A C program could not cancel a login

- **Found by** an independent model tester of the clients.
- **Symptom.** `nimbara_logout` failed before the first frame, and the character kept its slot for 45 s.
- **Cause.** It required a login.
- **Fix.** The next poll cancels the login. At once, its event would invalidate the update that the program may be
  reading.
- **Test.** `c_logout_cannot_cancel_login.js`.
- **Cost.** None.
