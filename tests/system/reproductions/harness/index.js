export { sleep, waitUntil } from "../../../audit/support.js";
export * from "./cluster.js";
export * from "./expectations.js";
export * from "./players.js";
export * from "./proxies.js";
export * from "./worlds.js";

export const hasOption = (option) => process.argv.includes(option);
export const IS_CONTROL = hasOption("--control");
