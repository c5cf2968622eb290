// A chat command of the play page targets any prop in reach instead of the nearest object, so /park fails beside an ATM.
import { expectEqual } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start('[placements.atm]\ntype = "prop"\nposition_m = [52, 50]\n[placements.car]\ntype = "vehicle"\nposition_m = [50, 51]',
  'nimbara.define_action("kind", function(_, _, target) return target.kind end)');
const player = await city.openGuestPage("ada");
expectEqual("the answer", await player.sendCommand("/kind"), "/kind: vehicle");
