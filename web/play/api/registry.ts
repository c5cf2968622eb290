// The panels, interactions or commands of all scripts. An entry hides the earlier ones with its id,
// which return when it is removed.
import { runGuarded } from "../file_errors.js";

/** The script that has added something. */
export interface Scope {
  path: string;
  signal: AbortSignal;
}

export interface Entry<Value> {
  id: string;
  value: Value;
  scope: Scope;
}

export class Registry<Value> {
  #entries: Entry<Value>[] = []; // Oldest first.
  readonly #noun: string;

  constructor(noun: string) {
    this.#noun = noun;
  }

  addEntry(id: string, value: Value, scope: Scope): void {
    if (typeof id !== "string" || id === "") throw new TypeError(`a ${this.#noun} needs an id or a name`);
    if (scope.signal.aborted) return;
    const entry = { id, value, scope };
    this.#entries.push(entry);
    scope.signal.addEventListener("abort", () => this.#removeEntry(entry));
  }

  /** Throws if there is none. */
  getEntry(id: string): Entry<Value> {
    const entry = this.findEntry(id);
    if (entry) return entry;
    throw new Error(`there is no ${this.#noun} "${id}"; expected one of: ${this.listEntries().map((other) => other.id).join(", ")}`);
  }

  /** With `successor`, it returns the entry that this one hides. */
  findEntry(id: string, successor?: Entry<Value>): Entry<Value> | undefined {
    return this.#entries.slice(0, successor && this.#entries.indexOf(successor)).filter((entry) => entry.id === id).at(-1);
  }

  /** Returns those that are not hidden, oldest first. */
  listEntries(): Entry<Value>[] {
    const latestEntries = new Map(this.#entries.map((entry) => [entry.id, entry]));
    return this.#entries.filter((entry) => latestEntries.get(entry.id) === entry);
  }

  /** For code that runs at every update: an exception of `run` is reported, and removes `entry`. */
  runOrRemove(entry: Entry<Value>, run: () => void): boolean {
    const isSuccess = runGuarded(entry.scope.path, run);
    if (!isSuccess) this.#removeEntry(entry);
    return isSuccess;
  }

  #removeEntry(entry: Entry<Value>): void {
    this.#entries = this.#entries.filter((other) => other !== entry);
  }
}
