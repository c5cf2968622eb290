// Rewrites the paths in a file's text. Call it before any file has moved.
import fs from "node:fs";
import path from "node:path";
import { getDestination } from "./layout.js";

/** @type {(name: string) => string} */
const rewriteInclude = (name) => (fs.existsSync(`src/${name}`) ? getDestination(`src/${name}`).slice("src/".length) : getDestination(name));

/**
 * Leaves `reference` unchanged if it names nothing from the directory of `file`.
 * @param {string} file
 * @param {string} reference
 * @returns {string}
 */
function rewriteRelativePath(file, reference) {
  const target = path.join(path.dirname(file), reference).replace(/\/$/, "");
  if (target.startsWith("..") || !(fs.existsSync(target) || /^(build|node_modules|sdk)\b/.test(target))) return reference;
  if (getDestination(file) === file && getDestination(target) === target) return reference;
  const relativePath = path.relative(path.dirname(getDestination(file)), getDestination(target)) || ".";
  return relativePath + (reference.endsWith("/") ? "/" : "");
}

const PATH_PATTERN = new RegExp([
  String.raw`(?<=^#include ")(?<include>[^"]+)`,
  String.raw`(?<relative>(?<=\]\()[\w./-]+|(?<![\w.\]])\.\.(?:/[\w.-]*)+|(?<=URL\("|/)\.\.(?="))`,
  String.raw`(?<![\w-])(?<!(?:release|BINARY_DIR\}|typescript)/(?=src))(?<rooted>(?:src|bench|tests)(?:/[\w.-]*\w)+)`,
].join("|"), "gm");

/**
 * The journal's prose keeps the paths of its time; only its links change.
 * @param {string} file
 * @param {string} text
 * @returns {string}
 */
export function rewritePaths(file, text) {
  // This test has a link that is relative to docs/.
  if (file === "tests/docs/docs_test.js") text = text.replace("(../tests/reproductions", `(../${getDestination("tests/reproductions")}`);
  return text.replace(PATH_PATTERN, (reference, include, relative) => {
    if (include) return rewriteInclude(reference);
    if (relative) return rewriteRelativePath(file, reference);
    return file.startsWith("journal/") ? reference : getDestination(reference);
  });
}
