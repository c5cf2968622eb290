// If the build machine also has libc6-i386, both packages bundle its glibc's libm.so.6. That library imports
// GLIBC_PRIVATE symbols, and the RPATH combines it with the libc and loader of any other release. It needs
// libc6-i386, on which Debian's libclang-rt packages depend. --control hides that package from `dpkg --search`.
// Takes about 40 s.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import { EXECUTABLE, IS_CONTROL, expectEqual } from "../../harness/index.js";

const directory = fs.mkdtempSync(`${os.tmpdir()}/nimbara-packages-`);
process.on("exit", () => fs.rmSync(directory, { recursive: true }));
assert.ok(fs.existsSync("/lib32/libm.so.6"), "libc6-i386 is not installed");
if (IS_CONTROL) fs.writeFileSync(`${directory}/dpkg`, `#!/bin/sh\n/usr/bin/dpkg "$@" | grep -v '^libc6-i386:'\n`, { mode: 0o755 });
execFileSync("packaging/build_packages.sh", [EXECUTABLE, directory], { env: { ...process.env, PATH: `${directory}:${process.env.PATH}` } });
const tarball = fs.readdirSync(directory).find((name) => name.endsWith(".tar.gz"));
const paths = execFileSync("tar", ["--list", "--file", `${directory}/${tarball}`], { encoding: "utf8" }).split("\n");
expectEqual("the glibc libraries in the tarball", paths.filter((path) => /\/lib(m|c|resolv)\.so/.test(path)), []);
