// The world's client files, which gateways serve under their hashes; see src/assets/client_directory.h.
import { type Client, downloadFile, formatDownloadUrl } from "@nimbara/client";
import type { Config } from "./config.js";
import { reportFileError } from "./file_errors.js";

/** One version of the files. */
export interface Manifest {
  /** Empty if the world has no client files. */
  directoryHash: string;
  /** By the path in the world directory, ascending. */
  fileHashes: ReadonlyMap<string, string>;
}

function encodePath(hash: string, path: string): string {
  return `files/${hash}/${path.split("/").map(encodeURIComponent).join("/")}`;
}

export class ClientFiles {
  /** The latest version whose scripts and style sheets are in the browser's cache. */
  manifest: Manifest = { directoryHash: "", fileHashes: new Map() };
  /** Resolves when the first version has loaded or failed. */
  readonly completion: Promise<void>;
  readonly #client: Client;
  readonly #listeners: (() => void)[] = [];
  // The same gateway at each visit, as long as it works, because a browser's cache is per origin.
  #pageUrl: string;
  #requestedHash = "";

  constructor(client: Client, { gateways, isLocalDevelopment }: Config) {
    this.#client = client;
    this.#pageUrl = isLocalDevelopment ? formatDownloadUrl(gateways[0] ?? "", "play/") : location.href;
    client.on("world", () => void this.#loadManifest());
    client.on("connection", ({ type, address }) => {
      if (type.endsWith("_closed") && this.#pageUrl.startsWith(formatDownloadUrl(address, "play/"))) this.#switchGateway();
    });
    // The client may have no connection to the page's gateway. An element's error does not bubble.
    addEventListener("error", ({ target }) => {
      if (target instanceof HTMLImageElement && target.src.startsWith(new URL("files/", this.#pageUrl).href)) this.#switchGateway();
    }, { capture: true });
    this.completion = this.#loadManifest();
  }

  /** Calls `listener` after each change of `manifest`. */
  addListener(listener: () => void): void {
    this.#listeners.push(listener);
  }

  /** Throws if the file is missing. */
  getUrl(path: string): string {
    const hash = this.manifest.fileHashes.get(path);
    if (!hash) throw new Error(`the world has no client file "${path}"`);
    return new URL(encodePath(hash, path), this.#pageUrl).href;
  }

  /** The relative URLs in a file at this URL lead to the other files of the same version. */
  getDirectoryUrl(path: string): string {
    return new URL(encodePath(this.manifest.directoryHash, path), this.#pageUrl).href;
  }

  /** Repeats its request until a gateway answers, or the file has changed. */
  async downloadFile(path: string): Promise<ArrayBuffer> {
    const hash = this.manifest.fileHashes.get(path);
    if (!hash) throw new Error("the world has no such client file");
    return this.#downloadVersion(hash, path, () => this.manifest.fileHashes.get(path) === hash);
  }

  // Later URLs are those of the active gateway.
  #switchGateway(): void {
    const address = this.#client.activeGateway;
    if (address) this.#pageUrl = formatDownloadUrl(address, "play/");
  }

  #downloadVersion(hash: string, path: string, isCurrent: () => boolean): Promise<ArrayBuffer> {
    let attemptCount = 0;
    return downloadFile(() => {
      if (!isCurrent()) throw new Error("an edit has replaced the file");
      if (attemptCount++ > 0) this.#switchGateway();
      return new URL(encodePath(hash, path), this.#pageUrl).href;
    });
  }

  async #loadManifest(): Promise<void> {
    const directoryHash = this.#client.world.clientDirectoryHash;
    if (directoryHash === this.#requestedHash) return;
    this.#requestedHash = directoryHash;
    const isCurrent = () => this.#requestedHash === directoryHash;
    const download = (path: string) => this.#downloadVersion(directoryHash, path, isCurrent);
    try {
      const hashes = directoryHash ? ((await new Response(await download("manifest.json")).json()) as Record<string, string>) : {};
      // A browser never repeats a failed import, and would find a script's imports one level at a time.
      await Promise.all(Object.keys(hashes).filter((path) => /\.(m?js|css)$/i.test(path)).map(download));
      if (!isCurrent()) return;
      this.manifest = { directoryHash, fileHashes: new Map(Object.entries(hashes)) };
    } catch (error) {
      return isCurrent() ? reportFileError("client", error) : undefined;
    }
    for (const listener of this.#listeners) listener();
  }
}
