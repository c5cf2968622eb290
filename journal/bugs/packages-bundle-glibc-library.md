# The packages bundled glibc's libm

- **Found by** an independent model tester who followed the manual.
- **Symptom.** With `libc6-i386` on the build machine, both packages contained `libm.so.6`, which imports private
  symbols of its own glibc.
- **Cause.** The build asked `dpkg` for the owner of a library's base name, and took the first.
- **Fix.** It asks for the whole path.
- **Tests.** `fixed/operations/packages_bundle_glibc_library.js`.
