# Files that end in `.TOML` or `.LUA` were ignored

**Found by** an independent model tester of the operator's tools.

**How it showed.** `world/x.TOML` and `scripts/b.LUA` had no effect, without a message.

**Cause.** The extension was compared with its letter case.

**Fix.** The file list and the module names of `require` ignore the extension's case.

**Tests.** `FileExtensionsAreCaseInsensitive` in `world/world_files`.

**Cost.** Such a file in an existing world loads at the next apply.
