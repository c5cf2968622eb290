// A login with getToken waits for a log that is down, and its short-lived token expires twice. The client renews the first token, but
// ends the login as token_rejected at the second expiry, although gateways had accepted the renewed one. --control signs tokens of 1 h.
// Variants: --c-client
// Takes about 60 s.
import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { Client } from "@nimbara/client";
import { Cluster, IS_CONTROL, expectEqual, hasOption, sleep } from "../../harness/index.js";
import { compileCProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start({ gatewayCount: 2 });
const getToken = () => cluster.makeToken("ada", { exp: Math.floor(Date.now() / 1000) + (IS_CONTROL ? 3600 : 10) });
const program = hasOption("--c-client") && (await compileCProgram(cluster, String.raw`
#include <nimbara/nimbara.h>
#include <stdio.h>
#include <unistd.h>
static const char* read_token(void* path) {
  static char token[4096];
  FILE* file = fopen(path, "r");
  const char* line = fgets(token, sizeof token, file);
  fclose(file);
  return line;
}
int main(int argument_count, char** arguments) {
  const nimbara_options options = {.size = sizeof options, .gateways = (const char**)arguments + 2, .gateway_count = argument_count - 2,
                                   .get_token = read_token, .user_data = arguments[1]};
  for (nimbara_client* client = nimbara_create_client_with_options(&options);; usleep(16000)) {
    const nimbara_update* update = nimbara_poll(client);
    if (update->player.character != 0) return printf("logged_in") < 0;
    for (size_t index = 0; index < update->event_count; ++index) {
      if (update->events[index].type == NIMBARA_EVENT_SESSION_ENDED) return printf("%s", update->events[index].name) < 0;
    }
  }
}`));

async function logInWithCClient() {
  const tokenPath = `${cluster.directory}/token`;
  const writeToken = () => {
    fs.writeFileSync(`${tokenPath}.new`, getToken());
    fs.renameSync(`${tokenPath}.new`, tokenPath);
  };
  writeToken();
  setInterval(writeToken, 200);
  const child = spawn(program, [tokenPath, ...cluster.gateways]);
  process.on("exit", () => child.kill("SIGKILL"));
  return String((await once(child.stdout, "data"))[0]);
}

await cluster.stopProcesses(cluster.listReplicaNames(0));
const outcome = program ? logInWithCClient()
  : Client.connect({ gateways: cluster.gateways, getToken, loginTimeoutMs: 300_000 }).then(() => "logged_in", ({ reason }) => reason);
await Promise.race([outcome, sleep(45_000)]);
cluster.startProcesses(cluster.listReplicaNames(0));
expectEqual("the outcome of a login during an outage of 45 s", await outcome, "logged_in");
