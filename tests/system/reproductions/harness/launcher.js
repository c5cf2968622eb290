// A city whose processes are the children of one `nimbara up`, which has the name "up".
import assert from "node:assert/strict";
import { waitUntil } from "../../../audit/support.js";
import { allocateAddress } from "./cluster.js";
import { ProcessGroup, requireCommand } from "./process_group.js";

export class Launcher extends ProcessGroup {
  static async initialize(initOptions = [], { shardCount = 1 } = {}) {
    const launcher = new Launcher();
    await requireCommand("init", launcher.directory, "--replicas", Array.from({ length: shardCount }, allocateAddress),
      "--shard-count", shardCount, "--simulation-node-count", shardCount, ...initOptions);
    launcher.commandLines.set("up", ["up", launcher.directory]);
    return launcher;
  }

  // Returns false if `up` exits first.
  async waitForOutput(text) {
    await waitUntil(`up prints "${text}"`, () => !this.isRunning("up") || this.readLog("up").includes(text));
    return this.isRunning("up");
  }

  async startCity() {
    this.startProcesses("up");
    assert.ok(await this.waitForOutput("Press Ctrl-C"), this.readLog("up"));
  }
}
