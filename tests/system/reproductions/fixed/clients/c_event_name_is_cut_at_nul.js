// A script emits an event whose name has U+0000. The TypeScript client gets the whole name, but the C client reports the part before
// it, which is the name of another event. --control has a hyphen there.
import assert from "node:assert/strict";
import { Cluster, IS_CONTROL, callAction, expectEqual } from "../../harness/index.js";
import { compileCProgram, runProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start({ script: `
nimbara.define_action("emit", function(player) nimbara.emit_event("alarm${IS_CONTROL ? "-" : "\\0"}test", 1, {character = player}) end)` });
const client = await cluster.connectClient("ada");
const event = new Promise((resolve) => client.on("event", resolve));
await callAction(client, "emit");
assert.equal((await event).name.length, "alarm-test".length);

const program = await compileCProgram(cluster, String.raw`
#include <nimbara/nimbara.h>
#include <stdio.h>
#include <unistd.h>
int main(int argument_count, const char** arguments) {
  for (nimbara_client* client = nimbara_create_client(arguments + 2, argument_count - 2, arguments[1]);; usleep(16000)) {
    const nimbara_update* update = nimbara_poll(client);
    for (const nimbara_event* event = update->events; event != update->events + update->event_count; ++event) {
      if (event->type == NIMBARA_EVENT_LOGGED_IN) nimbara_send_action(client, "{\"script\": {\"name\": \"emit\"}}");
      if (event->type == NIMBARA_EVENT_GAME) return printf("%s", event->name) < 0;
    }
  }
}`);
const { stdout } = await runProgram(program, [cluster.makeToken("bob"), ...cluster.gateways], { timeout: 60_000 });
expectEqual('whether the C client reports the event as "alarm"', stdout === "alarm", false);
