// The token of a client's hellos.
export interface Credentials {
  /** Required without getToken. */
  token?: string;
  /** Called without `token` at the start, and when a gateway rejects the token, as after a long queue. */
  getToken?: () => string | Promise<string>;
}

const REJECTION_TIMEOUT_MS = 30_000;
const MAX_REQUEST_DELAY_MS = 1000;
const STANDBY_RENEWAL_INTERVAL_MS = 5000;

export class TokenSource {
  token: string;
  /** True while getToken runs. */
  isPending = false;
  readonly #getToken: Credentials["getToken"];
  #isRenewed = false; // No gateway has accepted the token since its renewal.
  #firstRejectionTime?: number; // Since the last acceptance.
  #requestTime = -Infinity; // Of the latest call of getToken.
  #timer?: ReturnType<typeof setTimeout>;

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
    this.#firstRejectionTime = undefined;
  }

  /** Call it after a rejection. Returns false if another token would not help. */
  renewToken(): boolean {
    if (this.isPending) return true;
    if (!this.#getToken || this.#isRenewed) return false;
    this.#isRenewed = true;
    void this.#fetchToken();
    return true;
  }

  /**
   * The same for a session without another connection. It outlasts a rotation of the secret, which
   * the gateways and the login service adopt at different times.
   */
  renewSessionToken(): boolean {
    if (this.isPending) return true;
    const now = performance.now();
    const duration = now - (this.#firstRejectionTime ??= now);
    // A redial can follow the request by seconds, so only a token from after the timeout is the last.
    if (!this.#getToken || this.#requestTime - this.#firstRejectionTime >= REJECTION_TIMEOUT_MS) return false;
    this.isPending = true;
    this.#timer = setTimeout(() => void this.#fetchToken(), Math.min(duration, MAX_REQUEST_DELAY_MS));
    return true;
  }

  /** The same for a standby, whose gateway may adopt a secret long before the login service. */
  renewStandbyToken(): void {
    if (performance.now() - this.#requestTime >= STANDBY_RENEWAL_INTERVAL_MS) this.#isRenewed = false;
    this.renewToken();
  }

  cancelRenewal(): void {
    clearTimeout(this.#timer);
  }

  async #fetchToken(): Promise<void> {
    this.isPending = true;
    this.#requestTime = performance.now();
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
