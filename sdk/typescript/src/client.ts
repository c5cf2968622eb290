// A player's connection to the city. docs/guides/typescript-client.md is the manual.
import {
  type ActionBacklog,
  type ActionMessage,
  ActionQueue,
  type ActionResult,
} from "./action_queue.js";
import { type Actions, createActions, getId, type Reference } from "./actions.js";
import { makeShot, type Ray } from "./combat.js";
import { Emitter } from "./emitter.js";
import type { Request } from "./gateway_connection.js";
import { type ConnectionEvent, type ConnectionOptions, GatewayPair } from "./gateway_pair.js";
import type { Location, LocationInput, Pose, VectorInput } from "./geometry.js";
import { Movement, type Steering } from "./movement.js";
import { downloadFile, formatDownloadUrl, type Level } from "./level.js";
import { type Details, parseState, type WorldObject } from "./objects.js";
import type { Posture } from "./posture.js";
import {
  type Inspection,
  Inspector,
  type PrivateState,
  PrivateStateTracker,
} from "./private_state.js";
import * as proto from "./protocol.js";
import { SessionEndedError, type SessionEndReason } from "./session_end.js";
import { configureTextDecoding, decodeValue, type Fields, type ObjectId, type Value } from "./values.js";
import { createServiceCharacter, View } from "./view.js";
import { areWorldsEqual, decodeWorld, type World } from "./world.js";
import { WorldFieldTracker } from "./world_fields.js";

export interface QueuePosition {
  /** From 1. It may rise when logins with a higher priority arrive. */
  position: number;
  length: number;
}

export interface ClientOptions extends ConnectionOptions {
  /** From listCharacters. By default the user's oldest one, which is created if there is none. */
  character?: ObjectId;
  /** From exportActions of an earlier session of the character. Each action applies at most once. */
  backlog?: ActionBacklog;
  /** 30,000 by default, without time in the queue. After the login the client redials without a limit. */
  loginTimeoutMs?: number;
  /** Called on each change while the login waits for a slot in a full city. */
  onQueue?: (position: QueuePosition) => void;
}

/** Chat, or an event of a script. */
export interface GameEvent {
  name: string;
  actor: ObjectId;
  payload: Value;
  /** Empty unless it was sent to a channel. */
  channel: string;
}

/** Listeners run after the whole frame is applied, in the order of this list. */
export interface ClientEvents {
  connection: [event: ConnectionEvent];
  /** The world's files have changed. */
  world: [world: World];
  /** A world field has changed since the login. */
  worldFields: [fields: Fields];
  remove: [object: WorldObject];
  add: [object: WorldObject];
  /** The public state or the links have changed. Movement causes no such event. */
  change: [object: WorldObject, previous: Details];
  /** The server has not followed the pose reports. Move the own body to `location`. */
  correction: [location: Readonly<Location>];
  privateState: [state: PrivateState];
  inspection: [inspection: Inspection];
  result: [result: ActionResult];
  /** Events before the next one may have been lost. */
  eventGap: [];
  event: [event: GameEvent];
  frame: [updated: readonly WorldObject[]];
  end: [error: SessionEndedError];
}

const LOGOUT_TIMEOUT_MS = 5000;
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1; // A longer timer fires at once.
const FIRST_FRAME_POLL_INTERVAL_MS = 100;

/** Logs in from its construction on. Inputs, `self` and `world` are valid once `ready` resolves. */
export class Client extends Emitter<ClientEvents> {
  /** Resolves at the login, or rejects with SessionEndedError. */
  readonly ready: Promise<void>;
  /** Resolves with the cause when the session has ended. */
  readonly ended: Promise<SessionEndedError>;
  readonly actions: Actions = createActions(
    (action) => this.sendAction(action),
    (id) => [...(this.inspection?.contents ?? []), ...this.privateState.inventory].find((item) => item.id === id),
    () => this.world,
  );

  readonly #sendRequest = (request: Request) => this.#gateways.sendRequest(request);
  readonly #gateways: GatewayPair;
  readonly #queue: ActionQueue;
  readonly #view = new View();
  readonly #movement = new Movement(this.#view, this.#sendRequest);
  readonly #worldFields = new WorldFieldTracker();
  readonly #inspector = new Inspector(this.#sendRequest);
  readonly #privateState = new PrivateStateTracker();
  readonly #firstGateway: string;
  #login?: { character: WorldObject; world: World };
  #clockRate = 1;
  #timer: ReturnType<typeof setTimeout>; // The timeout of the login or the logout.
  #logoutState: "none" | "due" | "sent" = "none";
  #hasEnded = false;
  #isService = false;
  #loginNonce = 0n;

  /** Creates a client and waits for its login. */
  static async connect(options: ClientOptions): Promise<Client> {
    const client = new Client(options);
    await client.ready;
    return client;
  }

  constructor(options: ClientOptions) {
    super();
    configureTextDecoding();
    const { character, loginTimeoutMs = 30_000 } = options;
    const addresses = options.gateways;
    this.#firstGateway = addresses[0] ?? "";
    const timeoutDetail = `no gateway of ${addresses.join(", ")} completed the login in ${loginTimeoutMs} ms`;
    const startLoginTimer = () => setTimeout(() => this.#expireLogin(timeoutDetail), Math.min(loginTimeoutMs, MAX_TIMER_DELAY_MS));
    let lastPosition: QueuePosition | undefined;
    this.#queue = new ActionQueue(this.#sendRequest, options.backlog);
    this.#gateways = new GatewayPair(
      options,
      { character },
      {
        getCharacterTick: () => this.#login?.character.tick ?? 0,
        handleActivation: () => this.#resendInputs(),
        handleFrame: (frame) => this.#applyFrame(frame),
        handleConnectionEvent: (event) => this.emit("connection", event),
        handleQueueStatus: ({ position, length }) => {
          clearTimeout(this.#timer);
          this.#timer = startLoginTimer();
          if (position === 0 || (position === lastPosition?.position && length === lastPosition.length)) return;
          const queuePosition = (lastPosition = { position, length });
          queueMicrotask(() => options.onQueue?.({ ...queuePosition }));
        },
        endSession: (reason, detail) => this.#endSession(reason, detail),
      },
    );
    this.ended = new Promise((resolve) => this.on("end", resolve));
    this.ready = new Promise((resolve, reject) => {
      this.on("frame", () => resolve());
      this.on("end", reject);
    });
    this.ready.catch(() => undefined); // The caller may rely on `ended` instead.
    this.#gateways.checkConnections();
    this.#timer = startLoginTimer();
  }

  /** True from the login to the end of the session, also during a gateway switch. */
  get isLoggedIn(): boolean {
    return this.#login !== undefined && !this.#hasEnded;
  }

  /** The own character. */
  get self(): WorldObject {
    return this.#getLogin().character;
  }

  get world(): World {
    return this.#getLogin().world;
  }

  /** The values that scripts set for the whole city, such as the weather. */
  get worldFields(): Fields {
    return this.#worldFields.fields;
  }

  /** The objects in view, the own character included. */
  get objects(): ReadonlyMap<ObjectId, WorldObject> {
    return this.#view.objects;
  }

  /** The own character's exact saved pose, and its instance. */
  get location(): Readonly<Location> {
    return this.#movement.location;
  }

  get steering(): Steering {
    return this.#movement.steering;
  }

  get privateState(): PrivateState {
    return this.#privateState.state;
  }

  get inspection(): Inspection | undefined {
    return this.#inspector.inspection;
  }

  /** Whether `objects` may lack some that are in range, as while a district is silent. A `frame` follows when that ends. */
  get isViewIncomplete(): boolean {
    return this.#view.isIncomplete;
  }

  /** Below 1 while the character's partition is overloaded. */
  get clockRate(): number {
    return this.#clockRate;
  }

  /** Proves this session to a voice server. It is a secret. */
  get loginNonce(): bigint {
    return this.#loginNonce;
  }

  get activeGateway(): string | undefined {
    return this.#gateways.activeAddress;
  }

  get standbyGateway(): string | undefined {
    return this.#gateways.standbyAddress;
  }

  /** Returns where the current gateway serves one of `world.levels`. */
  getLevelUrl(level: Level): string {
    return formatDownloadUrl(this.activeGateway ?? this.standbyGateway ?? this.#firstGateway, `levels/${level.hash}.glb`);
  }

  /**
   * Downloads one of `world.levels`. It makes 30 attempts, 1 to 2 s apart, if gateways are busy,
   * fail or stay silent for 10 s, but none once the world has replaced that level.
   */
  downloadLevel(level: Level, signal?: AbortSignal): Promise<ArrayBuffer> {
    return downloadFile(() => {
      if ([...this.world.levels.values()].some(({ hash }) => hash === level.hash)) {
        return this.getLevelUrl(level);
      }
      throw new Error(`the world has no level with the hash ${level.hash}`);
    }, signal);
  }

  /** Returns the pose to draw: predicted for the group that this player steers, else interpolated. */
  getPose(object: WorldObject, now = performance.now()): Pose {
    return this.#movement.getPose(object, now);
  }

  /** Returns the slot, with a fraction, that getPose shows of an object that others steer. */
  getDisplayedSlot(object: WorldObject, now = performance.now()): number | undefined {
    return this.#view.entries.get(object.id)?.track.sampleSlot(now);
  }

  /**
   * Calls `handleAdd` for each object in view, now and later. A function that it returns is called
   * when that object leaves the view. Returns a function that stops both.
   */
  watchObjects(handleAdd: (object: WorldObject) => (() => void) | void): () => void {
    const removalHandlers = new Map<WorldObject, (() => void) | void>();
    const addObject = (object: WorldObject) => {
      if (!removalHandlers.has(object)) removalHandlers.set(object, handleAdd(object));
    };
    const subscriptions = [
      this.on("add", addObject),
      this.on("remove", (object) => {
        removalHandlers.get(object)?.();
        removalHandlers.delete(object);
      }),
    ];
    this.objects.forEach(addObject);
    return () => subscriptions.forEach((unsubscribe) => unsubscribe());
  }

  /** Listens to the game events with one name. `Payload` is the caller's assertion. */
  onEvent<Payload = Value>(
    name: string,
    listener: (payload: Payload, event: GameEvent) => void,
  ): () => void {
    return this.on("event", (event) => {
      if (event.name === name) listener(event.payload as Payload, event);
    });
  }

  /**
   * Sets the velocity in m/s until the next move. `heading` is the velocity's direction by default.
   * An unchanged move is not sent, so a render loop may call this.
   */
  move(velocity: VectorInput, heading?: number): void {
    this.#getLogin();
    this.#movement.setVelocity(velocity, heading);
  }

  /** Jumps with the latest `move`, if the character or its vehicle stands on a level. */
  jump(): void {
    this.#getLogin();
    this.#movement.requestJump();
  }

  /** Attacks what `ray` hits on this player's screen. The result does not tell whether the hit has counted. */
  shoot(weapon: Reference, ray: Ray): Promise<ActionResult> {
    return this.sendAction(makeShot(this, weapon, ray));
  }

  /** For a game with its own physics. Returns the move's sequence. A refusal causes `correction`. */
  reportPose(pose: LocationInput): number {
    this.#getLogin();
    return this.#movement.reportPose(pose);
  }

  /** Each later move and pose report carries it. Throws RangeError if animationState exceeds 16 bytes. */
  setPosture(posture: Partial<Posture>): void {
    this.#movement.setPosture(posture);
  }

  /**
   * Sends the latest move again, and resolves when that is saved: the gateway, the log and the
   * character's node then all work. The promise rejects if the session ends first.
   */
  async confirmMove(): Promise<void> {
    this.#getLogin();
    if (this.#isService) throw new Error("a service character is in no view, so its move cannot be confirmed");
    const sequence = this.#movement.repeatMove();
    await new Promise<void>((resolve) => {
      const checkProgress = () => {
        if (!this.#hasEnded && this.self.lastMoveSequence < sequence) return;
        subscriptions.forEach((unsubscribe) => unsubscribe());
        resolve();
      };
      const subscriptions = [this.on("frame", checkProgress), this.on("end", checkProgress)];
      checkProgress();
    });
    if (this.#hasEnded) throw await this.ended;
  }

  /** Sends any Action of game.proto. The promise rejects only if the session ends first. */
  sendAction(action: ActionMessage): Promise<ActionResult> {
    this.#getLogin();
    return this.#queue.addAction(action);
  }

  /** Follows the contents of a shop, container or vehicle in range. Without a holder it stops. */
  inspect(holder?: Reference): void {
    this.#getLogin();
    this.#inspector.selectHolder(getId(holder));
  }

  /** Ends the session after the results of its actions, or after 5 s. */
  async logout(): Promise<void> {
    if (!this.#hasEnded && this.#logoutState === "none") {
      clearTimeout(this.#timer);
      this.#timer = setTimeout(() => {
        this.#sendRequest({ case: "logout", value: { isImmediate: true } });
        this.#endSession("logged_out", "the logout was not confirmed in time");
      }, LOGOUT_TIMEOUT_MS);
      this.#logoutState = "due";
      if (this.isLoggedIn) this.#requestLogout();
      else this.#gateways.cancelLogin();
    }
    await this.ended;
  }

  /** Closes the connections. It starts no logout, but one that has started no longer awaits any result. */
  abortSession(): void {
    if (this.#logoutState !== "none") this.#sendRequest({ case: "logout", value: { isImmediate: true } });
    this.#endSession("aborted", "");
  }

  /** Returns the actions without a result, for ClientOptions.backlog of the next session. */
  exportActions(): ActionBacklog {
    return this.#queue.exportActions();
  }

  #getLogin() {
    if (!this.#login) throw new Error("the client has not logged in; await client.ready first");
    return this.#login;
  }

  // A large first frame may take longer on a slow link, and another login would start it again.
  #expireLogin(detail: string, connection = this.#gateways.reassemblingConnection): void {
    if (connection && connection === this.#gateways.reassemblingConnection) {
      this.#timer = setTimeout(() => this.#expireLogin(detail, connection), FIRST_FRAME_POLL_INTERVAL_MS);
    } else {
      this.#endSession("login_timeout", this.#gateways.appendSocketError(detail));
    }
  }

  #requestLogout(): void {
    if (this.#logoutState !== "due" || !this.#queue.hasSentAll) return;
    this.#logoutState = "sent";
    this.#queue.flushActions();
    this.#sendRequest({ case: "logout", value: {} });
  }

  #resendInputs(): void {
    this.#movement.resendMove();
    this.#queue.resendActions();
    this.#inspector.resendRequest();
    if (this.#logoutState === "sent") this.#logoutState = "due";
    this.#requestLogout();
  }

  #endSession(reason: SessionEndReason, detail: string): void {
    if (this.#hasEnded) return;
    this.#hasEnded = true;
    // A gateway that took over during the logout knows only that the session is over.
    const isLogout = this.#logoutState !== "none" && reason === "expired";
    const error = new SessionEndedError(isLogout ? "logged_out" : reason, detail);
    clearTimeout(this.#timer);
    this.#movement.stopRepeating();
    this.#gateways.closeConnections();
    this.#queue.rejectActions(error);
    this.emit("end", error);
  }

  #applyFrame(frame: proto.Frame): void {
    const { welcome } = frame;
    const previous = this.#login;
    const definition = frame.definition ?? welcome?.definition;
    const world = definition ? decodeWorld(definition) : previous?.world;
    if (!world) throw new Error("the first frame has no welcome with a definition");
    const isWorldNew = previous && definition && !areWorldsEqual(previous.world, world);
    const now = performance.now();
    this.#clockRate = frame.clockRatePermille / 1000 || 1;
    const changes = this.#view.applyFrame(frame, world, this.#clockRate, now);
    if (isWorldNew) this.#view.refreshDetails(world);
    const id = welcome?.character ?? this.self.id;
    if (!id) throw new Error("the welcome has no character");
    const character = this.objects.get(id) ?? previous?.character ?? createServiceCharacter(id, world);
    const results = previous ? [] : this.#queue.acceptLogin(Number(welcome?.lastActionSequence));
    if (!previous) {
      this.#movement.acceptLogin(Number(welcome?.lastMoveSequence));
      this.#isService = !this.objects.has(id);
      this.#loginNonce = welcome?.session?.loginNonce ?? 0n;
      clearTimeout(this.#timer);
    }
    this.#login = { character, world };
    const isCorrected = this.#movement.applyFrame(frame, character, world, this.#clockRate, now);
    if (frame.ownPose && this.#isService) {
      const { x, y, z, heading } = this.location;
      Object.assign(character, { x, y, z, heading });
    }
    const areWorldFieldsNew = this.#worldFields.applyFrame(frame);
    const isPrivateStateNew = this.#privateState.applyFrame(frame, world);
    const inspection = this.#inspector.applyFrame(frame, world, this.privateState.inventory);
    results.push(...this.#queue.acceptResults(frame));
    if (!previous || results.length > 0) {
      this.#queue.sendActions();
      this.#requestLogout();
    }

    const detail = welcome && this.#gateways.takeSwitchCause();
    if (previous && detail) this.emit("connection", { type: "switched", address: this.activeGateway ?? "", detail });
    if (isWorldNew) this.emit("world", world);
    if (previous && areWorldFieldsNew) this.emit("worldFields", this.worldFields);
    for (const object of changes.removed) this.emit("remove", object);
    for (const object of changes.added) this.emit("add", object);
    for (const [object, details] of changes.changed) this.emit("change", object, details);
    if (this.#movement.acceptRepositionCount(this.#privateState.repositionCount) || isCorrected) this.emit("correction", this.location);
    if (isPrivateStateNew) this.emit("privateState", this.privateState);
    if (inspection) this.emit("inspection", inspection);
    for (const result of results) this.emit("result", result);
    if (frame.hasEventGap) this.emit("eventGap");
    for (const { name, actor, payload, channel } of frame.events) {
      const value = decodeValue(parseState(proto.ValueSchema, payload));
      this.emit("event", { name, actor, payload: value, channel });
    }
    this.emit("frame", changes.updated);
  }
}
