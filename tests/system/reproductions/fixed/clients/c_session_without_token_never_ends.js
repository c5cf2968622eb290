// After a rotation of token_secret, a C client's get_token returns NULL, because its login service is unreachable. The client never
// reports NIMBARA_EVENT_SESSION_ENDED, and accepts actions, also after the city has logged its character out. The TypeScript client
// ends such a session after 30 s. --control returns the former token instead of NULL.
// Takes about 40 s.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { Cluster, IS_CONTROL, expectEqual, sleep } from "../../harness/index.js";
import { compileCProgram } from "../../harness/native_programs.js";

const cluster = await Cluster.start();
const program = await compileCProgram(cluster, String.raw`
#include <nimbara/nimbara.h>
#include <stdio.h>
#include <unistd.h>
static const char* get_token(void* token) { return ${Number(IS_CONTROL)} ? token : NULL; }
int main(int argument_count, const char** arguments) {
  nimbara_options options = {sizeof options, arguments + 2, argument_count - 2, arguments[1], get_token, (void*)arguments[1]};
  nimbara_client* client = nimbara_create_client_with_options(&options);
  for (;; usleep(16000)) {
    const nimbara_update* update = nimbara_poll(client);
    for (size_t index = 0; index < update->event_count; ++index) {
      if (update->events[index].type == NIMBARA_EVENT_LOGGED_IN) puts("logged in"), fflush(stdout);
      if (update->events[index].type == NIMBARA_EVENT_SESSION_ENDED) return 0;
    }
  }
}`);
const child = spawn(program, [cluster.makeToken("ada"), cluster.gateways[0]], { stdio: ["ignore", "pipe", "inherit"] });
process.on("exit", () => child.kill("SIGKILL"));
await once(child.stdout, "data");
for (const role of ["gateway", "administrator"]) cluster.writeFiles({ [`credentials/${role}/token_secret`]: "5a".repeat(32) });
const hasEnded = await Promise.race([once(child, "exit").then(([exitCode]) => exitCode === 0), sleep(65_000, false)]);
expectEqual("whether the session has ended 65 s after the rotation", hasEnded, true);
