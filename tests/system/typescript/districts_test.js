// The client in a city of several shards, whose gateways give advice.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, getDistance } from "@nimbara/client";
import { Kind } from "@nimbara/client/protocol";
import { LocalCity, waitUntil } from "./local_city.js";

test("a session continues across districts and gateway kills", async () => {
  const city = new LocalCity();
  let client;
  try {
    const counts = ["--shard-count", "2", "--replica-count", "1", "--gateway-count", "4"];
    await city.start({ initOptions: ["--demo", "--simulation-node-count", "2", ...counts] });
    const token = await city.createToken("traveller", "--privileged");
    // Only advice can lead it to a second gateway.
    client = await Client.connect({ gateways: city.gateways.slice(0, 1), token });
    const { self } = client;
    for (const [index, coordinate] of [100, 1900, 100].entries()) {
      const destination = { x: coordinate, y: coordinate, z: 0 };
      assert.ok((await client.actions.teleport(destination)).isOk);
      await waitUntil("there is a standby", () => client.activeGateway && client.standbyGateway);
      const processId = await waitUntil("the gateway runs", () =>
        city.findProcess(client.activeGateway),
      );
      const result = client.sendAction({
        type: { case: "createObject", value: { kind: Kind.ITEM } },
      });
      process.kill(processId, "SIGKILL");
      assert.ok((await result).isOk);
      assert.equal(client.privateState.inventory.length, index + 1);
      assert.equal(getDistance(client.location, destination), 0);
      assert.equal(client.self, self);
    }
  } finally {
    client?.abortSession();
    await city.stop();
  }
});
