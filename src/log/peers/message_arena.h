#pragma once

#include <google/protobuf/arena.h>

#include <array>

namespace nimbara {

// Holds the messages of one call on the stack, and on the heap if they are large. A batch has a
// submessage per cell, and allocating each one costs more than parsing it.
class MessageArena {
 public:
  MessageArena() : arena_(block_.data(), block_.size()) {}

  template <typename Message>
  [[nodiscard]] Message& make_message() {
    return *google::protobuf::Arena::CreateMessage<Message>(&arena_);
  }

 private:
  alignas(std::max_align_t) std::array<char, 32'768> block_;
  google::protobuf::Arena arena_;
};

}  // namespace nimbara
