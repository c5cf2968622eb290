// The arguments of a /command.
import type { Value } from "@nimbara/client";

function parseWord(word: string): Value {
  if (/^".*"$/.test(word)) return word.slice(1, -1);
  if (/^#\d{1,19}$/.test(word)) return BigInt(word.slice(1));
  if (/^-?(0|[1-9]\d{0,14})(\.\d+)?$/.test(word)) return Number(word);
  return word === "true" || word === "false" ? word === "true" : word;
}

/**
 * Words become a list, and NAME=VALUE pairs a table; text that starts with { or [ is JSON.
 * Throws an Error that names the cause.
 */
export function parseArguments(text: string): Value {
  if (/^[{[]/.test(text)) return JSON.parse(text) as Value;
  const matches = [...text.matchAll(/(?:(\w+)=)?("[^"]*"|\S+)/g)];
  const pairs = matches.map(([, name = "", word = ""]) => [name, parseWord(word)] as const);
  if (pairs.every(([name]) => name)) return Object.fromEntries(pairs);
  if (pairs.some(([name]) => name)) throw new Error("give all arguments as NAME=VALUE, or none");
  return pairs.map(([, value]) => value);
}
