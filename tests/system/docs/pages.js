// The Markdown files of the repository, and their code blocks.
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";

export const ROOT = fileURLToPath(new URL("../../..", import.meta.url));

const SKIPPED_DIRECTORY = /^(\..*|build|node_modules|run)$/;

export function listPages(directory) {
  return fs.readdirSync(directory, { withFileTypes: true }).flatMap((entry) => {
    const entryPath = path.join(directory, entry.name);
    if (entry.isDirectory()) return SKIPPED_DIRECTORY.test(entry.name) ? [] : listPages(entryPath);
    return entry.name.endsWith(".md") ? [entryPath] : [];
  });
}

// Returns the text of each fenced block of `markdown` in `language`.
export function listCodeBlocks(markdown, language) {
  return [...markdown.matchAll(/^ *```(\w*)\n([^]*?)^ *```/gm)].filter((match) => match[1] === language).map((match) => match[2]);
}
