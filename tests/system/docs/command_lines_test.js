// Compares every `nimbara` command line of the manual with the executable's --help.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { EXECUTABLE } from "../support/process_group.js";
import { ROOT, listCodeBlocks, listPages } from "./pages.js";

const helpTexts = new Map();

// Returns the subcommands, the options and the positional parameters of a command.
function readSyntax(command) {
  const key = command.join(" ");
  if (!helpTexts.has(key)) helpTexts.set(key, execFileSync(EXECUTABLE, [...command, "--help"], { encoding: "utf8" }));
  const help = helpTexts.get(key);
  const listLines = (title) => help.match(new RegExp(`^${title}:\n((?:.+\n)*)`, "m"))?.[1].match(/^ {2}\S.*/gm) ?? [];
  return {
    subcommands: listLines("Subcommands").map((line) => line.trim().split(" ")[0]),
    positionals: listLines("Positionals").map((line) => ({ isRequired: line.includes("REQUIRED"), isList: line.includes("...") })),
    options: [...help.matchAll(/^ {2,4}(-\S+)( (?!Needs:|Excludes:)[A-Z]{3}| ws)?(.*REQUIRED)?/gm)].map(([, names, value, required]) =>
      ({ names: names.split(","), hasValue: value !== undefined, isRequired: required !== undefined })),
  };
}

// Returns the mistakes of the command at the start of `line`. Only a complete one must have its required arguments.
function listMistakes(line, isComplete) {
  const words = line.replace(/"[^"]*"|'[^']*'|\$\(\(.*?\)\)/g, "VALUE").split(/ #| \d?>|[|&;)]/)[0].trim().split(/\s+/).slice(1);
  const command = [];
  let syntax = readSyntax(command);
  while (syntax.subcommands.includes(words[0])) {
    command.push(words.shift());
    syntax = readSyntax(command);
  }
  if (syntax.subcommands.length > 0 && /^[a-z]/.test(words[0] ?? "")) return [`unknown subcommand ${words[0]}`];

  const mistakes = [];
  const missingOptions = new Set(syntax.options.filter(({ isRequired }) => isRequired));
  let positionalCount = 0;
  for (let word; (word = words.shift()); ) {
    const option = syntax.options.find(({ names }) => names.includes(word));
    missingOptions.delete(option);
    if (!word.startsWith("-")) ++positionalCount;
    else if (!option) mistakes.push(`unknown option ${word}`);
    else if (option.hasValue && words.shift() === undefined && isComplete) mistakes.push(`${word} lacks its value`);
  }
  if (!isComplete) return mistakes;
  const { positionals } = syntax;
  if (positionalCount < positionals.filter(({ isRequired }) => isRequired).length) mistakes.push("too few arguments");
  if (positionalCount > positionals.length && !positionals.at(-1)?.isList) mistakes.push("too many arguments");
  return [...mistakes, ...[...missingOptions].map(({ names }) => `missing ${names.at(-1)}`)];
}

// Returns [line, isComplete] for the shell blocks and the inline code of a page.
function listCommandLines(page) {
  const markdown = fs.readFileSync(page, "utf8");
  const script = ["sh", "console"].flatMap((language) => listCodeBlocks(markdown, language)).join("").replaceAll("\\\n", " ");
  const prose = markdown.replace(/```[^]*?```/g, "");
  return [
    ...[...script.matchAll(/(?<=^ *|\$ |\$\(|-- |release\/)nimbara [a-z].*/gm)].map(([line]) => [line, true]),
    ...[...prose.matchAll(/`(nimbara [^`]*)`/g)].map(([, line]) => [line, false]),
  ];
}

await test("the comparison detects each kind of mistake", () => {
  assert.deepEqual(
    ["nimbara upp", "nimbara up --fast", "nimbara up --bots", "nimbara up a b", "nimbara restore a", "nimbara token"].map((line) => listMistakes(line, true)),
    [["unknown subcommand upp"], ["unknown option --fast"], ["--bots lacks its value"], ["too many arguments"], ["too few arguments"], ["missing --account"]]);
});

await test("every command line matches --help", () => {
  const pages = [...listPages(path.join(ROOT, "docs")), path.join(ROOT, "README.md")];
  const commandLines = pages.flatMap((page) => listCommandLines(page).map((entry) => [path.relative(ROOT, page), ...entry]));
  assert.ok(commandLines.length > 50, `found only ${commandLines.length} command lines`);
  assert.deepEqual(commandLines.flatMap(([page, line, isComplete]) => listMistakes(line, isComplete).map((mistake) => `${page}: ${line}: ${mistake}`)), []);
});
