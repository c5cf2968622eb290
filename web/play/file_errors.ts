// Shows the errors of a world's client files, each with the name of its file.
import { ActionError } from "./action_sender.js";
import { showPrompt, showToast } from "./dom.js";

const MAX_SHOWN_ERROR_COUNT = 3;
const POSITION_PATTERN = /\/play\/files\/[\da-f]{64}\/([^\s:?]+)(?:\?[^\s:]*)?(:\d+)?/;

const prompts = new Map<string, HTMLElement | undefined>(); // By text, so that each error is shown once.

// Returns the first client file that `text` has the URL of, as in "client/phone.js:12".
function findPosition(text: string): string | undefined {
  const [, path, line = ""] = POSITION_PATTERN.exec(text) ?? [];
  return path && decodeURIComponent(path) + line;
}

/** `path` is the file to blame, unless the stack of `error` names one. */
export function reportFileError(path: string, error: unknown): void {
  if (error instanceof ActionError) return showToast(`${error.label}: ${error.message}`, "failure");
  const { message, stack = "" } = error instanceof Error ? error : { message: String(error) };
  const text = `Error in ${findPosition(stack.replace(message, "")) ?? path}: ${message}`;
  if (prompts.has(text)) return;
  console.error(text, error);
  const shownCount = [...prompts.values()].filter((prompt) => prompt?.isConnected).length;
  prompts.set(text, shownCount < MAX_SHOWN_ERROR_COUNT ? showPrompt(text, text, { Dismiss: () => undefined }) : undefined);
}

/** Call it when the files have changed. */
export function clearFileErrors(): void {
  for (const prompt of prompts.values()) prompt?.remove();
  prompts.clear();
}

/** A syntax error has no stack, so only the browser's own report has its file and line. */
export function reportImportError(path: string, error: unknown): void {
  const handleReport = (event: ErrorEvent) => {
    event.preventDefault();
    event.stopImmediatePropagation();
    reportFileError(findPosition(`${event.filename}:${event.lineno}`) ?? path, error);
  };
  addEventListener("error", handleReport, { capture: true, once: true });
  reportError(error);
}

/** Calls `run` of the file `path`, and reports its exception or rejection. Returns false after an exception. */
export function runGuarded(path: string, run: () => unknown): boolean {
  try {
    const result = run();
    if (result instanceof Promise) result.catch((error) => reportFileError(path, error));
    return true;
  } catch (error) {
    reportFileError(path, error);
    return false;
  }
}

/** Reports what scripts throw in their own timers, promises and DOM listeners. */
export function startErrorReporting(): void {
  const handleError = (event: Event, error: unknown, location: string) => {
    const position = findPosition(`${error instanceof Error ? error.stack : ""} ${location}`);
    if (!position && !(error instanceof ActionError)) return;
    event.preventDefault();
    reportFileError(position ?? "", error);
  };
  addEventListener("error", (event) => handleError(event, event.error ?? event.message, `${event.filename}:${event.lineno}`));
  addEventListener("unhandledrejection", (event) => handleError(event, event.reason, ""));
}
