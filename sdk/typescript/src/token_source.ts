// The token of a client's hellos.
export interface Credentials {
  /** Required without getToken. */
  token?: string;
  /** Called without `token` at the start, and when a gateway rejects the token, as after a long queue. */
  getToken?: () => string | Promise<string>;
}

export class TokenSource {
  token: string;
  /** True while getToken runs. */
  isPending = false;
  readonly #getToken: Credentials["getToken"];
  #isRenewed = false; // No gateway has accepted the token since its renewal.

  /** `handleEnd` follows each call of getToken, with the cause of its failure. */
  constructor(
    { token, getToken }: Credentials,
    private readonly handleEnd: (error?: string) => void,
  ) {
    if (token === undefined && !getToken) throw new TypeError("options has neither token nor getToken");
    this.token = token ?? "";
    this.#getToken = getToken;
    if (token === undefined) void this.#fetchToken();
  }

  recordAcceptance(): void {
    this.#isRenewed = false;
  }

  /** Call it after a rejection. Returns false if another token would not help. */
  renewToken(): boolean {
    if (this.isPending) return true;
    if (!this.#getToken || this.#isRenewed) return false;
    this.#isRenewed = true;
    void this.#fetchToken();
    return true;
  }

  async #fetchToken(): Promise<void> {
    this.isPending = true;
    let failure: string | undefined;
    try {
      const token: unknown = await Promise.resolve().then(() => this.#getToken?.());
      if (typeof token !== "string") throw new TypeError(`expected a string, received ${typeof token}`);
      this.token = token;
    } catch (error) {
      this.#isRenewed = false; // The token is still the rejected one.
      failure = `getToken failed: ${String(error)}`;
    }
    this.isPending = false;
    this.handleEnd(failure);
  }
}
