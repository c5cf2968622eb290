// Runs the scripts and links the style sheets that are directly in a client directory, anew after each edit.
import type { Game } from "@nimbara/client/game";
import type { ClientFiles } from "../client_files.js";
import { clearFileErrors, reportFileError, reportImportError } from "../file_errors.js";
import type { GameHost } from "./game_host.js";

const IMPORT_TIMEOUT_MS = 20_000;

type SetUp = (game: Game) => unknown;

// Those of features come first, so that the world's own can change their panels.
function listEntryFiles(files: ClientFiles, extension: RegExp): string[] {
  const paths = [...files.manifest.fileHashes.keys()].filter((path) => extension.test(path));
  return [/^features\/[^/]+\/client\/[^/]+$/, /^client\/[^/]+$/].flatMap((pattern) => paths.filter((path) => pattern.test(path)));
}

// Resolves with undefined after it has reported an error.
async function importScript(path: string, url: string): Promise<SetUp | undefined> {
  const timeout = new Promise<never>((_, reject) => setTimeout(reject, IMPORT_TIMEOUT_MS, new Error(`it has not loaded in ${IMPORT_TIMEOUT_MS} ms`)));
  try {
    const module = (await Promise.race([import(url), timeout])) as { default?: unknown };
    if (typeof module.default === "function") return module.default as SetUp;
    reportFileError(path, "expected `export default function (game)`; a library belongs in a subdirectory");
  } catch (error) {
    reportImportError(path, error);
  }
  return undefined;
}

export class WorldScripts {
  /** Resolves when the first version has started. */
  readonly completion: Promise<void>;
  readonly #host: GameHost;
  readonly #files: ClientFiles;
  #controllers: AbortController[] = [];
  #links: HTMLLinkElement[] = [];

  constructor(host: GameHost, files: ClientFiles) {
    this.#host = host;
    this.#files = files;
    this.completion = files.completion.then(() => {
      files.addListener(() => {
        clearFileErrors();
        void this.#loadScripts();
      });
      return this.#loadScripts();
    });
  }

  async #loadScripts(): Promise<void> {
    const files = this.#files;
    const { manifest } = files;
    const paths = listEntryFiles(files, /\.m?js$/i);
    const scripts = await Promise.all(paths.map((path) => importScript(path, files.getDirectoryUrl(path))));
    if (manifest !== files.manifest) return;
    for (const link of this.#links) link.remove();
    this.#links = listEntryFiles(files, /\.css$/i).map((path) =>
      document.head.appendChild(Object.assign(document.createElement("link"), { rel: "stylesheet", crossOrigin: "anonymous", href: files.getDirectoryUrl(path) })));
    for (const controller of this.#controllers) controller.abort();
    this.#controllers = paths.map((path, index) => this.#startScript(path, scripts[index]));
  }

  // A script that fails leaves nothing behind.
  #startScript(path: string, setUp: SetUp | undefined): AbortController {
    const controller = new AbortController();
    const runScript = async () => await setUp?.(this.#host.createGame({ path, signal: controller.signal }));
    runScript().catch((error: unknown) => {
      controller.abort();
      reportFileError(path, error);
    });
    return controller;
  }
}
