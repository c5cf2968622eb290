// The difference between two serialized Protobuf messages, as edits of bytes. A client applies it
// without knowing the schema. docs/reference/protocol.md has the format.
#pragma once

#include <string>

#include "protocol/codec/byte_buffer.h"

namespace nimbara {

// The patch has no byte of an unchanged top-level field. Other bytes than a message get a correct
// patch too. The time is linear in the sizes.
void append_state_patch(std::string_view before, std::string_view after, ByteBuffer& output);
// Replaces `after`. Returns false if `patch` is malformed.
[[nodiscard]] bool apply_state_patch(std::string_view before, std::string_view patch,
                                     std::string& after);

}  // namespace nimbara
