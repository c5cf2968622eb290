// Carries the messages of the check's parts to the machines of their recipients.
import fs from "node:fs";
import { setTimeout } from "node:timers/promises";

const pollIntervalMs = 50;
const maxTransferCount = 8;

// Until `work` has ended, calls `send(recipient, name)` for each complete file in `directory` whose
// recipient `isRemote`, and then deletes the file. Returns the result of `work`.
export async function relayMessages(directory, work, isRemote, send) {
  let hasEnded = false;
  const outcome = work.finally(() => (hasEnded = true));
  const sendFiles = async (names) => {
    for (let name = names.pop(); name; name = names.pop()) {
      await send(name.split(".")[0], name);
      fs.rmSync(`${directory}/${name}`);
    }
  };
  const relayFiles = async () => {
    for (let isLastPass = false; !isLastPass; await setTimeout(pollIntervalMs)) {
      isLastPass = hasEnded;
      const names = fs
        .readdirSync(directory)
        .filter((name) => /^(shard|share)-\d+\.[\w-]+\.\w+$/.test(name))
        .filter((name) => isRemote(name.split(".")[0]));
      await Promise.all(Array.from({ length: maxTransferCount }, () => sendFiles(names)));
    }
  };
  return (await Promise.all([outcome, relayFiles()]))[0];
}
