# A failed `up` replaced the certificates

- **Found by** an independent model tester of the fixes to scripts.
- **Symptom.** While `data/` was a symbolic link to an unmounted volume, `up` failed, but had invalidated
  the world's join tokens. With `credentials/` on another file system, no reset succeeded.
- **Cause.** A dangling link counted as a [removed world](reset-reinstates-revoked-token.md), and the new
  certificates were moved with `rename`.
- **Fix.** A dangling link is refused before any change. Files are copied across file systems.
- **Test.** `WorldCommandsTest.DanglingDataLinkStartsNoNewWorld`. Only the tester's script covers a second
  file system.
- **Cost.** None.
