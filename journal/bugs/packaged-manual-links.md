# The packages' manual had broken links

- **Found by** an independent model tester who followed the manual.
- **Symptom.** 125 of 410 relative links led nowhere, and the example's import files and `game.proto` were missing.
- **Cause.** The pages were copied into another layout, without the files that they name.
- **Fix.** The packages have the schemas, the Lua annotations, the README and the import files.
  `packaging/relocate_links.js` adapts each link, or replaces it with the path in the source.
- **Tests.** `check_manual` in `tests/system/package/unpack_packages.sh`.
- **Cost.** None.

The six systemd units still named the former path of `deployment.md` in `Documentation`, as a later model tester found. `check_manual` now
checks that too.
