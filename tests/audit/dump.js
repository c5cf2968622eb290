// The two sources of a replica's dump. `summarize` returns the term and digest of each entry by
// index, and the checkpoints; `readLines` yields the dump as JSON Lines.
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import readline from "node:readline";
import { createReader } from "./schema.js";

const CHECKPOINT_FIELD = 4;

function computeDigest(bytes) {
  return createHash("sha1").update(bytes).digest("hex");
}

// The directory `name`, with a replica's data and archive. Its summary uses the binary dump, which is far smaller.
export class DiskDump {
  constructor(executable, name, dataPath = "data", archivePath = "archive") {
    Object.assign(this, { executable, name, dataPath, archivePath });
  }

  async summarize() {
    const child = this.#spawnDump("binary");
    const chunks = [];
    child.stdout.on("data", (chunk) => chunks.push(chunk));
    const [exitCode] = await once(child, "close");
    if (exitCode !== 0) throw new Error(`the dump of ${this.name} exited with code ${exitCode}`);
    const summary = { dump: this, entries: new Map(), checkpoints: [] };
    for (const stream = createReader(Buffer.concat(chunks)); stream.pos < stream.len;) {
      const bytes = stream.bytes();
      const fields = {};
      for (const reader = createReader(bytes); reader.pos < reader.len;) {
        const tag = reader.uint32();
        fields[tag >>> 3] = (tag & 7) === 0 ? reader.uint32() : reader.bytes();
      }
      const { 1: index = 0, 2: term, [CHECKPOINT_FIELD]: checkpoint } = fields;
      if (!checkpoint) summary.entries.set(index, { term, digest: computeDigest(bytes) });
      else if (index > 0) summary.checkpoints.push({ index, bytes: Buffer.from(checkpoint) });
    }
    return summary;
  }

  async *readLines() {
    const child = this.#spawnDump("jsonl");
    try {
      yield* readline.createInterface({ input: child.stdout });
    } finally {
      child.kill("SIGKILL");
      child.stdout.destroy();
    }
  }

  #spawnDump(format) {
    const commandLine = [
      "dump",
      `${this.name}/${this.dataPath}`,
      "--archive-directory",
      `${this.name}/${this.archivePath}`,
    ];
    return spawn(this.executable, [...commandLine, "--format", format], {
      stdio: ["ignore", "pipe", "inherit"],
    });
  }
}

// The saved output of `nimbara dump`, in JSON Lines.
export class FileDump {
  constructor(name) {
    this.name = name;
  }

  async summarize() {
    const summary = { dump: this, entries: new Map(), checkpoints: [] };
    for await (const line of this.readLines()) {
      const { index = 0, term, checkpoint: state, record } = JSON.parse(line);
      if (!state)
        summary.entries.set(Number(index), { term: Number(term), digest: computeDigest(line) });
      else if (index > 0) summary.checkpoints.push({ index: Number(index), state });
      const definition = state?.definition ?? record?.create_world?.definition;
      if (definition) summary.shard = definition.shard ?? 0;
    }
    return summary;
  }

  async *readLines() {
    yield* readline.createInterface({ input: fs.createReadStream(this.name) });
  }
}
