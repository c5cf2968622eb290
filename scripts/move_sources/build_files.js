// Writes the CMake files of the new layout. Call it after the files have moved.
import fs from "node:fs";
import path from "node:path";
import { listSources, readIncludeGraph } from "../include_graph.js";

/** Directories that only have subdirectories, and the target that links all of those. */
const GROUP_TARGETS = {
  "src/authority": "authority",
  "src/game": "game",
  "src/gateway": "gateway",
  "src/log": "log",
  "src/operations/history": "history",
  "src/script": "script",
  "src/simulation": "simulation",
  "tools/checker": "checker",
};

/** By the start of a header's name. nimbara_core provides Boost, fmt and spdlog. */
const THIRD_PARTY_LIBRARIES = {
  "CLI/": "CLI11::CLI11",
  lua: "lua_library",
  "nlohmann/": "nlohmann_json::nlohmann_json",
  "openssl/": "OpenSSL::Crypto",
  sqlite3: "SQLite::SQLite3",
  toml: "tomlplusplus::tomlplusplus",
  zstd: "${ZSTD_LIBRARY}",
};

/** @type {Record<string, string>} The SDK installs these libraries under these names. */
const TARGET_NAMES = { "sdk/cpp": "client", "src/protocol/codec": "protocol" };

/** @type {(directory: string) => string} */
const getTargetName = (directory) =>
  TARGET_NAMES[directory] ?? directory.replace(/^(src\/(operations\/)?|tools\/(?=checker))/, "").replace(/^tools/, "bench").replaceAll("/", "_");

/**
 * @param {string} directory
 * @param {string[]} dependencies Directories.
 */
function writeLibrary(directory, dependencies) {
  const text = listSources(directory).map((file) => fs.readFileSync(file, "utf8")).join("");
  const libraries = [
    ...new Set(dependencies.map((dependency) => `nimbara_${getTargetName(dependency)}`).sort()),
    ...Object.entries(THIRD_PARTY_LIBRARIES).filter(([header]) => text.includes(`#include <${header}`)).map(([, library]) => library),
  ];
  const command = `nimbara_add_library(${getTargetName(directory)} ${libraries.join(" ")})`;
  fs.writeFileSync(`${directory}/CMakeLists.txt`, `${command.match(/\S.{0,95}(?= |$)/g)?.join("\n  ")}\n`);
}

/**
 * Throws if `file` lacks `pattern`.
 * @param {string} file
 * @param {string | RegExp} pattern
 * @param {string} replacement
 */
export function replaceText(file, pattern, replacement) {
  const text = fs.readFileSync(file, "utf8");
  const newText = text.replace(pattern, replacement);
  if (newText === text) throw new Error(`${file} does not contain ${pattern}`);
  fs.writeFileSync(file, newText);
}

export function writeBuildFiles() {
  replaceText("tools/history/CMakeLists.txt", "(history ", "(bench_history ");
  replaceText("tools/bots/CMakeLists.txt", /nimbara_history\b/, "nimbara_bench_history");
  for (const [directory, dependencies] of readIncludeGraph(["src", "tools"])) {
    if (path.dirname(directory) in GROUP_TARGETS || ["src/objects", "src/log_client", "src/log_store"].includes(directory)) {
      writeLibrary(directory, [...dependencies.keys()]);
    }
  }
  for (const [directory, name] of Object.entries(GROUP_TARGETS)) {
    fs.writeFileSync(`${directory}/CMakeLists.txt`, `nimbara_add_library_group(${name})\n`);
  }
  for (const directory of ["src", "src/operations", "tools", "bench", "tests", "tests/unit", "tests/system"]) {
    fs.writeFileSync(`${directory}/CMakeLists.txt`, "nimbara_add_subdirectories()\n");
  }
  replaceText("src/protocol/CMakeLists.txt", "(protocol ", "(protocol RECURSIVE ");
  replaceText("src/operations/launcher/CMakeLists.txt", "nimbara_log ", "nimbara_coordinator nimbara_log_client nimbara_log_store\n  ");
  // These got their libraries through directories that are now split.
  replaceText("src/cli/CMakeLists.txt", "nimbara_console ", "$&nimbara_log ");
  replaceText("bench/micro/CMakeLists.txt", "apply_benchmark PRIVATE nimbara_authority", "$& nimbara_log_client");
  replaceText("tests/fuzz/targets/CMakeLists.txt", "nimbara_level", "$& nimbara_log");
  replaceText("tests/system/bench/CMakeLists.txt", "nimbara_add_tests(bench", "$& nimbara_log");
  for (const [name, library] of Object.entries({ authority: "log_client", log: "log", simulation: "authority", world: "authority" })) {
    replaceText(`tests/unit/${name}/CMakeLists.txt`, `nimbara_add_tests(${name}`, `$& nimbara_${library}`);
  }
  replaceText("CMakeLists.txt", /foreach\(directory[^)]*\)/, "foreach(directory src sdk/cpp sdk/c sdk/typescript tools bench)");
  replaceText("CMakeLists.txt", /file\(GLOB test_lists[^]*/, "add_subdirectory(tests)\n");
  fs.appendFileSync("cmake/dependencies.cmake", `add_library(lua_library INTERFACE IMPORTED)
target_link_libraries(lua_library INTERFACE \${LUA_LIBRARY})
target_include_directories(lua_library INTERFACE \${LUA_INCLUDE_DIRECTORY})
`);
  fs.appendFileSync("cmake/targets.cmake", `
# Adds each subdirectory that has a CMakeLists.txt.
function(nimbara_add_subdirectories)
  file(GLOB list_files CONFIGURE_DEPENDS */CMakeLists.txt)
  foreach(list_file \${list_files})
    get_filename_component(directory \${list_file} DIRECTORY)
    add_subdirectory(\${directory})
  endforeach()
endfunction()

# Adds the subdirectories, and nimbara_<name>, which links their nimbara_<name>_<subdirectory>.
function(nimbara_add_library_group name)
  nimbara_add_subdirectories()
  get_directory_property(libraries SUBDIRECTORIES)
  list(TRANSFORM libraries REPLACE ".*/" nimbara_\${name}_)
  add_library(nimbara_\${name} INTERFACE)
  target_link_libraries(nimbara_\${name} INTERFACE \${libraries})
endfunction()
`);
}
