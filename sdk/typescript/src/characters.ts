// Lists, creates and deletes the characters of a user, without a login.
import type { MessageInitShape } from "@bufbuild/protobuf";
import { type ConnectionOptions, GatewayPair } from "./gateway_pair.js";
import { parseState } from "./objects.js";
import * as proto from "./protocol.js";
import { SessionEndedError } from "./session_end.js";
import { configureTextDecoding, decodeFields, decodeInteger, type Fields, type Integer, type ObjectId } from "./values.js";

export interface CharacterSummary {
  id: ObjectId;
  /** From 1, in the order of creation. */
  number: number;
  name: string;
  /** The custom public fields that differ from their defaults. */
  fields: Fields;
  balance: Integer;
  isOnline: boolean;
  /** Its district did not answer, so only id and number are known. */
  isUnavailable: boolean;
}

export interface CharacterList {
  characters: CharacterSummary[];
  maxCharacterCount: number;
}

const REQUEST_TIMEOUT_MS = 30_000;

function decodeCharacter(entry: proto.CharacterList_Character): CharacterSummary {
  const { id, number, isOnline, isUnavailable } = entry;
  const { name, fields } = parseState(proto.PublicStateSchema, entry.publicState);
  return { id, number, name, fields: decodeFields(fields), balance: decodeInteger(entry.balance), isOnline, isUnavailable };
}

// The request is repeated through other gateways until one answers.
async function sendRequest(
  options: ConnectionOptions,
  type: MessageInitShape<typeof proto.CharacterRequestSchema>["type"],
): Promise<proto.CharacterList> {
  configureTextDecoding();
  let gateways: GatewayPair | undefined;
  let timer: ReturnType<typeof setTimeout> | undefined;
  try {
    return await new Promise((resolve, reject) => {
      gateways = new GatewayPair(options, { characterRequest: { type } }, {
        handleCharacters: resolve,
        endSession: (reason, detail) => reject(new SessionEndedError(reason, detail)),
      });
      const detail = `no gateway answered in ${REQUEST_TIMEOUT_MS} ms; the request may have had its effect`;
      timer = setTimeout(
        () => reject(new SessionEndedError("login_timeout", gateways?.appendSocketError(detail) ?? detail)),
        REQUEST_TIMEOUT_MS,
      );
      gateways.checkConnections();
    });
  } finally {
    clearTimeout(timer);
    gateways?.closeConnections();
  }
}

/** A new user has none. Like the next two, it rejects with SessionEndedError. */
export async function listCharacters(options: ConnectionOptions): Promise<CharacterList> {
  const { characters, maxCharacterCount } = await sendRequest(options, { case: "list", value: {} });
  return { characters: characters.map(decodeCharacter), maxCharacterCount };
}

export async function createCharacter(options: ConnectionOptions, name: string): Promise<CharacterSummary> {
  // Not a secret. The time keeps it unique in a game that seeds Math.random.
  const creationId = BigInt.asUintN(64, (BigInt(Date.now()) << 32n) + BigInt((Math.random() * 2 ** 32) >>> 0));
  const list = await sendRequest(options, { case: "create", value: { name, creationId } });
  const created = list.characters.find(({ id }) => id === list.createdCharacter);
  if (!created) throw new SessionEndedError("refused", "the new character has been deleted already");
  return decodeCharacter(created);
}

/** The character must be offline, and not the user's last. */
export async function deleteCharacter(options: ConnectionOptions, id: ObjectId): Promise<void> {
  await sendRequest(options, { case: "deleteCharacter", value: id });
}
