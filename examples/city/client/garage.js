// The garage of scripts/garage.lua: a window with a list that an action returns page by page.
import { handleForm } from "./lib/forms.js";

/** @typedef {{plate: string, color: string, is_parked: boolean}} Car */

const CAR_PRICE = 200;
const COLORS = ["teal", "crimson", "orange", "royalblue", "white", "black"];

/** @param {import("@nimbara/client/game").Game} game */
export default function addGarage(game) {
  const h = game.createElement;
  /** @type {{entries: Car[], next?: string} | undefined} */
  let cars;

  /** @param {string} [after] Continues the list. */
  async function loadCars(after) {
    const page = /** @type {NonNullable<typeof cars>} */ (await game.callAction("garage", after ? { after } : null));
    cars = { ...page, entries: [...(after ? (cars?.entries ?? []) : []), ...Object.values(page.entries)] }; // An empty Lua table is no list.
  }

  /** @param {Car} car */
  function renderCar({ plate, color, is_parked: isParked }) {
    const vehicle = game.findNearest(({ typeName, name }) => typeName === "car" && name === plate);
    return h("li", { key: plate },
      h("span", { class: "icon", style: { backgroundColor: color } }),
      h("span", { class: "name" }, plate, h("small", { class: "muted" }, isParked ? "In the garage" : "On the street")),
      !vehicle && h("button", { key: "drive", onClick: () => game.callAction("drive", { plate }).then(game.closePanel) }, "Take out"),
      vehicle && h("button", { key: "park", onClick: () => game.callAction("park", null, vehicle).then(() => loadCars()) }, "Park"));
  }

  const buyCar = handleForm(({ color = "" }) => game.callAction("buy_car", { color }).then(() => loadCars()));

  game.addInteraction({ id: "garage", key: "G", findOffer: () => ({ label: "Garage", run: () => game.openPanel("garage") }) });
  game.addPanel({
    id: "garage",
    title: "Garage",
    onOpen: () => loadCars(),
    render: () => [
      h("ul", { class: "items" }, cars?.entries.map(renderCar), cars?.entries.length === 0 && h("li", { class: "muted" }, "You own no car.")),
      cars?.next && h("button", { onClick: () => loadCars(cars?.next) }, "More"),
      h("form", { class: "row", onSubmit: buyCar },
        h("select", { name: "color", "aria-label": "Color" }, COLORS.map((color) => h("option", null, color))),
        h("button", { class: "primary" }, `Buy a car for ${game.formatCash(CAR_PRICE)}`)),
    ],
  });
}
