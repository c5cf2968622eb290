// The ATM of scripts/bank.lua: an interaction that opens a window, which closes when the player walks away.
import { handleForm } from "./lib/forms.js";

/** @param {import("@nimbara/client/game").Game} game */
export default function addBank(game) {
  const h = game.createElement;
  const findAtm = () => game.findNearest(({ typeName }) => typeName === "atm");
  /** @type {number | undefined} */
  let balance;

  const submitAmount = handleForm(async (values, action) => {
    const amount = Number(values.amount);
    // A refusal rejects, and the page shows its cause.
    const newBalance = await game.callAction(action, { amount }, findAtm());
    balance = typeof newBalance === "number" ? newBalance : (balance ?? 0) + amount;
  });

  game.addInteraction({ id: "atm", key: "E", findOffer: () => findAtm() && { label: "Use the ATM", run: () => game.openPanel("bank") } });
  game.addPanel({
    id: "bank",
    title: "Bank of Port Alder",
    isVisible: () => findAtm() !== undefined,
    async onOpen() {
      balance = undefined;
      if (game.fields.job) balance = await game.callAction("balance", null, findAtm());
    },
    render() {
      const { job, deposits, managed_job: managedJob } = /** @type {{job: string, deposits: Record<string, number>, managed_job: string}} */ (game.fields);
      if (!job) return h("p", null, "Each job has a shared account. Take a job at the depot or the police station first.");
      return [
        h("p", { class: "amount", id: "bank-balance" }, balance === undefined ? "…" : game.formatCash(balance)),
        h("dl", null,
          h("dt", null, "Shared account"), h("dd", null, job),
          h("dt", null, "You may withdraw"), h("dd", null, managedJob === job ? "any amount" : game.formatCash(deposits[job] ?? 0))),
        h("form", { class: "row", onSubmit: submitAmount },
          h("input", { name: "amount", type: "number", min: 1, max: 1000, required: true, placeholder: "Amount", "aria-label": "Amount" }),
          h("button", { class: "primary", value: "deposit" }, "Deposit"),
          h("button", { value: "withdraw" }, "Withdraw")),
      ];
    },
  });
}
