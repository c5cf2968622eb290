import fs from "node:fs";
import os from "node:os";
import path from "node:path";

/**
 * Creates a directory that all of this user's checkouts share.
 * @param {string} name
 * @returns {string}
 */
export function createCacheDirectory(name) {
  const directory = path.join(process.env.XDG_CACHE_HOME || path.join(os.homedir(), ".cache"), "nimbara", name);
  fs.mkdirSync(directory, { recursive: true });
  return directory;
}
