// A script couples a player to an escort with an offset, as the example's handcuffs do. The escort walks along a barred vault, so that the player and
// its own captive are inside. That captive grapples the escort through the bars. The cycle follows its lowest id, which is inside, so after the
// releases all three are in the vault. --control omits that grapple.
import { IS_CONTROL, callAction, expectEqual, requireOk, sleep, teleportPlayer, waitUntil } from "../../harness/index.js";
import { makeBox, makePlane, startLevelCity } from "../../harness/levels.js";

// The vault is x = 20 to 30 and y = 12 to 18. Its south side has the bars.
const bars = Array.from({ length: 67 }, (_, index) => makeBox(20 + 0.15 * index, 12, 0, 20.02 + 0.15 * index, 12.02, 3)).flat();
const walls = [[19.8, 12, 20, 18], [30, 12, 30.2, 18], [19.8, 18, 30.2, 18.2]].flatMap(([minX, minY, maxX, maxY]) => makeBox(minX, minY, 0, maxX, maxY, 3));
const cluster = await startLevelCity({ triangles: [...makePlane(0, 0, 200, 200, 0), ...walls, ...bars, ...makeBox(19.8, 12, 3, 30.2, 18.2, 3.2)],
  script: 'nimbara.define_action("escort", function(player, _, target) nimbara.couple(target, player) end)' });
const clients = [];
for (const account of ["captive", "suspect", "escort"]) clients.push(await cluster.connectClient(account));
const [captive, suspect, escort] = clients;
await teleportPlayer(suspect, 10, 14);
await requireOk(suspect.actions.grapple(captive.self.id));
await callAction(escort, "escort", {}, suspect.self.id);
escort.move({ x: 5, y: 0 });
await waitUntil("the escort is beside the vault", () => escort.location.x > 24);
escort.move({ x: 0, y: 0 });
await escort.confirmMove();
for (let count = 0; !IS_CONTROL && count < 10 && !(await captive.actions.grapple(escort.self.id)).isOk; ++count) {
  escort.move({ x: 0.5, y: 0 }); // A bar is in the line of sight.
  await sleep(100);
  escort.move({ x: 0, y: 0 });
}
for (const client of [captive, escort, suspect]) await client.actions.release();
await sleep(500);
console.log(clients.map(({ location, self }) => [location.y, self.links.length]));
expectEqual("the number of players in the vault", clients.filter(({ location }) => location.y > 12).length, 0);
