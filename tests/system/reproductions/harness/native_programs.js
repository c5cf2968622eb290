// Compiles a program against the C or C++ client of the executable's build.
import { execFile } from "node:child_process";
import path from "node:path";
import { promisify } from "node:util";
import { EXECUTABLE } from "./cluster.js";

export const runProgram = promisify(execFile);

async function installSdk(cluster) {
  const directory = `${cluster.directory}/sdk`;
  await runProgram("cmake", ["--install", path.dirname(EXECUTABLE), "--component", "sdk", "--prefix", directory]);
  return directory;
}

// Each function returns the path of the program, in the cluster's directory.
export async function compileCProgram(cluster, source) {
  cluster.writeFiles({ "player.c": source });
  const sdkDirectory = await installSdk(cluster);
  const program = `${cluster.directory}/player`;
  await runProgram("cc", [`${program}.c`, "-o", program, `-I${sdkDirectory}/include`, `${sdkDirectory}/lib/libnimbara.so`, `-Wl,-rpath,${sdkDirectory}/lib`]);
  return program;
}

export async function compileCppProgram(cluster, source) {
  cluster.writeFiles({ "player.cpp": source });
  const sdkDirectory = await installSdk(cluster);
  const program = `${cluster.directory}/player`;
  await runProgram("c++", ["-std=c++20", `${program}.cpp`, "-o", program, `-I${sdkDirectory}/include`, `-I${sdkDirectory}/include/nimbara`,
    ...["client", "net", "protocol", "core"].map((name) => `${sdkDirectory}/lib/libnimbara_${name}.a`),
    "-lprotobuf", "-lssl", "-lcrypto", "-lfmt", "-lspdlog", "-pthread"]);
  return program;
}
