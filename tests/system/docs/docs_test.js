// Checks the relative links and the tables of every Markdown file.
import assert from "node:assert/strict";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { ROOT, listPages } from "./pages.js";

const readProse = (page) => fs.readFileSync(page, "utf8").replace(/```[^]*?```/g, "");

function listAnchors(page) {
  return [...readProse(page).matchAll(/^#+ (.*)$/gm)].map(([, heading]) =>
    heading.toLowerCase().replace(/[^\w -]/g, "").replaceAll(" ", "-"));
}

function isResolvable(page, link) {
  const [file, anchor] = link.split("#");
  const target = file ? path.resolve(path.dirname(page), file) : page;
  return fs.existsSync(target) && (!anchor || listAnchors(target).includes(anchor));
}

const pages = listPages(ROOT);

await test("relative links and their anchors resolve", () => {
  const links = pages.flatMap((page) =>
    [...readProse(page).replace(/`[^`\n]*`/g, "").matchAll(/\]\((?!\w+:)([^)\s]+)\)/g)].map(([, link]) => [page, link]));
  assert.notEqual(links.length, 0);
  assert.deepEqual(links.filter(([page, link]) => !isResolvable(page, link)), []);
});

await test("every table has a header", () => {
  const tables = pages.flatMap((page) => (readProse(page).match(/(^\|.*\n)+/gm) ?? []).map((table) => [page, table]));
  assert.notEqual(tables.length, 0);
  assert.deepEqual(tables.filter(([, table]) => !/^.*\n\| ?:?-/.test(table)), []);
});

await test("the README's known issues link to the test of each open bug", () => {
  const text = readProse(path.join(ROOT, "README.md")).split("\n## Known issues\n")[1];
  const scripts = fs.readdirSync(new URL("../reproductions/open", import.meta.url), { recursive: true }).filter((name) => name.endsWith(".js"));
  assert.deepEqual(scripts.filter((name) => !text.includes(`(tests/system/reproductions/open/${name})`)), []);
});
