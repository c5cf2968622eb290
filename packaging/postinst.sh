#!/bin/sh
# The .deb's postinst. It restarts nothing: docs/operations/operations.md has the upgrade steps.
set -e
[ "$1" = configure ] || exit 0
systemd-sysusers nimbara.conf
[ ! -d /run/systemd/system ] || systemctl daemon-reload
