// Chooses the gateways to dial: the advised ones that work, or else the configured ones in turn.
// `active` is the advertised address of the active connection, or empty without one.

function isSecure(address: string): boolean {
  return /^wss:/i.test(address);
}

function isGatewayAddress(address: string): boolean {
  try {
    return /^wss?:$/.test(new URL(address).protocol) && !address.includes("#");
  } catch {
    return false;
  }
}

function isLoopback(address: string): boolean {
  return /^(localhost|127(\.\d+){3}|\[::1\])$/.test(new URL(address).hostname);
}

function drawIndex(count: number): number {
  return Math.floor(Math.random() * count);
}

export class GatewayChooser {
  readonly #configuredAddresses: string[];
  #advisedAddresses: string[] = [];
  #nextIndex: number; // In the configured addresses followed by the advised ones.
  #advisedDialCount = 0; // The consecutive dials without a connection for which advice was available.
  readonly #avoidanceEndTimes = new Map<string, number>();

  /** Throws RangeError for an empty list or a malformed address. */
  constructor(addresses: readonly string[]) {
    if (addresses.length === 0) throw new RangeError("options.gateways is empty");
    for (const address of addresses.filter((other) => !isGatewayAddress(other))) {
      throw new RangeError(`gateway "${address}" is not ws://HOST:PORT or wss://HOST:PORT`);
    }
    this.#configuredAddresses = [...new Set(addresses)];
    this.#nextIndex = drawIndex(this.#configuredAddresses.length);
  }

  /**
   * A client that was configured with TLS never sends its token without it. On an HTTPS page, the
   * constructor of WebSocket throws for a ws:// address. For a client on another machine, a
   * loopback address is not the gateway's.
   */
  installAdvice(addresses: string[]): void {
    const needsTls =
      this.#configuredAddresses.every(isSecure) || globalThis.location?.protocol === "https:";
    const allowsLoopback = this.#configuredAddresses.some(isLoopback);
    this.#advisedAddresses = addresses
      .filter(
        (address) =>
          isGatewayAddress(address) &&
          (isSecure(address) || !needsTls) &&
          (allowsLoopback || !isLoopback(address)),
      )
      .map((address) => this.getConfiguredSpelling(address));
  }

  /** A configured address may differ from the advertised one in letter case or a default port. */
  getConfiguredSpelling(address: string): string {
    if (!isGatewayAddress(address)) return address;
    const { href } = new URL(address);
    return this.#configuredAddresses.find((other) => new URL(other).href === href) ?? address;
  }

  /** For `duration` ms and up to half as long again, so that clients don't return together. */
  avoidGateway(address: string, duration: number): void {
    const endTime = performance.now() + duration * (1 + Math.random() / 2);
    this.#avoidanceEndTimes.set(
      address,
      Math.max(endTime, this.#avoidanceEndTimes.get(address) ?? 0),
    );
  }

  /** Only the addresses that can never be dialled stay avoided. */
  clearAvoidance(): void {
    for (const [address, endTime] of this.#avoidanceEndTimes) {
      if (endTime !== Infinity) this.#avoidanceEndTimes.delete(address);
    }
  }

  /** Returns the best advised gateway other than `active` that is not avoided. */
  findAdvisedGateway(active: string): string | undefined {
    return this.#advisedAddresses.find(
      (address) =>
        address !== active && performance.now() >= (this.#avoidanceEndTimes.get(address) ?? 0),
    );
  }

  isSwapAdvised(active: string, standby: string): boolean {
    if (this.findAdvisedGateway(active) !== standby) return false;
    return (
      this.#advisedAddresses.find((address) => address === active || address === standby) ===
      standby
    );
  }

  hasAlternative(active: string): boolean {
    return (
      this.#configuredAddresses.length > 1 ||
      this.#advisedAddresses.some((address) => address !== active)
    );
  }

  /**
   * A first standby is a random one of the other gateways, so that the clients of a failed gateway
   * spread over the rest. Avoided gateways get their turn too, because all others may be gone.
   */
  chooseAddress(active: string, isRetry: boolean): string {
    if (!isRetry) this.#advisedDialCount = 0;
    const advisedAddress = this.findAdvisedGateway(active);
    if (advisedAddress && active !== "") return advisedAddress;
    if (advisedAddress) {
      // A pass over silent gateways outlasts their avoidance, so the configured ones follow each pass.
      const position = this.#advisedDialCount++ % (this.#advisedAddresses.length + this.#configuredAddresses.length);
      return this.#configuredAddresses[position - this.#advisedAddresses.length] ?? advisedAddress;
    }
    const addresses = this.#collectAddresses();
    const activeIndex = addresses.indexOf(active);
    let index = this.#nextIndex % addresses.length;
    if (activeIndex >= 0 && (!isRetry || index === activeIndex)) {
      index =
        (activeIndex + 1 + (isRetry ? 0 : drawIndex(addresses.length - 1))) % addresses.length;
    }
    this.#nextIndex = index + 1;
    return addresses[index] ?? active;
  }

  /** Returns the known gateways in turn, except those in `excludedAddresses`. */
  chooseOtherAddress(excludedAddresses: string[]): string | undefined {
    const addresses = this.#collectAddresses();
    for (let count = addresses.length; count > 0; --count) {
      const address = addresses[this.#nextIndex++ % addresses.length];
      if (address && !excludedAddresses.includes(address)) return address;
    }
    return undefined;
  }

  #collectAddresses(): string[] {
    return [...new Set([...this.#configuredAddresses, ...this.#advisedAddresses])];
  }
}
