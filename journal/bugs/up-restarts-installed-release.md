# `up` restarted a process with the newly installed release

- **Found by** an independent model tester of upgrades.
- **Symptom.** The new package was installed while `up` ran, as the manual said. The gateway crashed, came back with the
  new program, and was refused by the others.
- **Cause.** `up` started its processes by a path, whose file the package had replaced.
- **Fix.** If that file is no longer the running program, `up` starts `/proc/self/exe`. systemd has no such link, and
  the `up` of 0.5.0 can't change, so the manual now stops the cluster before it installs another peer protocol.
- **Test.** `up_restarts_child_with_installed_release.js`. The original script runs the `up` of 0.5.0; the test replaces
  the present program with one that exits.
- **Cost.** Such a process is named `exe` in `top`. The installation is now part of the downtime.
