// The boards of scripts/jobs.lua and delivery.lua: interactions that call an action with a target.

/** @param {import("@nimbara/client/game").Game} game */
export default function addJobs(game) {
  const findBoard = () => game.findNearest(({ typeName }) => typeName === "job_board");
  game.addInteraction({
    id: "job",
    key: "E",
    findOffer() {
      const board = findBoard();
      if (!board) return undefined;
      if (board.fields.job === game.fields.job) return { label: "Quit the job", run: () => game.callAction("quit") };
      return { label: `Take the job: ${board.fields.job}`, run: () => game.callAction("job", null, board) };
    },
  });
  game.addInteraction({
    id: "parcel",
    key: "J",
    findOffer() {
      const board = game.fields.job === "courier" && !game.fields.delivery_address ? findBoard() : undefined;
      return board?.fields.job === "courier" ? { label: "Take a parcel", run: () => game.callAction("parcel", null, board) } : undefined;
    },
  });
}
