// The generated Protobuf messages, for Client.act and for tools.
export * from "./generated/protocol/client_pb.js";
export * from "./generated/protocol/content_pb.js";
export * from "./generated/protocol/game_pb.js";
export * from "./generated/protocol/object_pb.js";
export * from "./generated/protocol/value_pb.js";
export * from "./generated/protocol/voice_pb.js";
