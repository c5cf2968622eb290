// Encodes the evidence's structs field by field, in the order of their declarations. A number is a
// varint of its two's complement or of its bits; a string or a container starts with its size.
#pragma once

#include <google/protobuf/message_lite.h>

#include <bit>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <ranges>
#include <stdexcept>
#include <string>

#include "core/time.h"

namespace nimbara::bench {

template <typename Value>
concept VarintField = std::is_integral_v<Value> || std::is_enum_v<Value>;

template <typename Value>
concept OptionalField = requires(Value value) {
  value.has_value();
};

template <typename Value>
concept PairField = requires {
  typename Value::second_type;
};

template <typename Value>
concept FixedSizeField = requires {
  std::tuple_size<Value>::value;
};

template <typename Float>
using FloatBits = std::conditional_t<sizeof(Float) == 4, std::uint32_t, std::uint64_t>;

class FieldWriter {
 public:
  void write_number(std::uint64_t number) {
    for (; number >= 0x80; number >>= 7U) bytes_.push_back(static_cast<char>(number | 0x80U));
    bytes_.push_back(static_cast<char>(number));
  }
  // A zigzag varint, which is short for a small negative number too.
  void write_difference(std::int64_t difference) {
    write_number(static_cast<std::uint64_t>(difference) << 1U ^
                 (difference < 0 ? ~std::uint64_t{0} : 0));
  }

  template <typename Value>
  void write_value(const Value& value) {
    if constexpr (VarintField<Value>) {
      write_number(static_cast<std::uint64_t>(value));
    } else if constexpr (std::is_floating_point_v<Value>) {
      write_number(std::bit_cast<FloatBits<Value>>(value));
    } else if constexpr (std::same_as<Value, Duration>) {
      write_value(value.count());
    } else if constexpr (std::same_as<Value, Instant>) {
      write_value(value.time_since_epoch());
    } else if constexpr (std::same_as<Value, std::string>) {
      write_number(value.size());
      bytes_ += value;
    } else if constexpr (std::derived_from<Value, google::protobuf::MessageLite>) {
      write_value(value.SerializeAsString());
    } else if constexpr (OptionalField<Value>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (PairField<Value>) {
      write_value(value.first);
      write_value(value.second);
    } else if constexpr (std::ranges::range<Value>) {
      if constexpr (!FixedSizeField<Value>) write_number(value.size());
      for (const auto& element : value) write_value(element);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write_value(field); });
    }
  }

  // Returns what was written since the last call.
  [[nodiscard]] std::string take_bytes() { return std::exchange(bytes_, {}); }

 private:
  std::string bytes_;
};

// Throws std::invalid_argument for malformed input.
class FieldReader {
 public:
  explicit FieldReader(std::string_view bytes) : bytes_(bytes) {}

  [[nodiscard]] bool is_at_end() const { return bytes_.empty(); }

  std::uint64_t read_number() {
    std::uint64_t number = 0;
    for (unsigned shift = 0;; shift += 7) {
      require(shift < 64 && !bytes_.empty());
      const auto byte = static_cast<std::uint8_t>(bytes_.front());
      bytes_.remove_prefix(1);
      number |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return number;
    }
  }
  std::int64_t read_difference() {
    const std::uint64_t zigzag = read_number();
    return static_cast<std::int64_t>(zigzag >> 1U ^ (0 - (zigzag & 1U)));
  }
  // Returns a string without copying it.
  std::string_view read_bytes() {
    const std::uint64_t size = read_number();
    require(size <= bytes_.size());
    return std::exchange(bytes_, bytes_.substr(size)).substr(0, size);
  }

  template <typename Value>
  Value read_value() {
    Value value{};
    if constexpr (VarintField<Value>) {
      value = static_cast<Value>(read_number());
    } else if constexpr (std::is_floating_point_v<Value>) {
      value = std::bit_cast<Value>(read_value<FloatBits<Value>>());
    } else if constexpr (std::same_as<Value, Duration>) {
      value = Duration{read_value<Duration::rep>()};
    } else if constexpr (std::same_as<Value, Instant>) {
      value = Instant{read_value<Duration>()};
    } else if constexpr (std::same_as<Value, std::string>) {
      value = read_bytes();
    } else if constexpr (std::derived_from<Value, google::protobuf::MessageLite>) {
      const std::string_view bytes = read_bytes();
      require(value.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    } else if constexpr (OptionalField<Value>) {
      if (read_value<bool>()) value = read_value<typename Value::value_type>();
    } else if constexpr (PairField<Value>) {
      read_field(value.first);
      read_field(value.second);
    } else if constexpr (FixedSizeField<Value>) {
      for (auto& element : value) read_field(element);
    } else if constexpr (requires { typename Value::mapped_type; }) {
      for (std::uint64_t count = read_number(); count > 0; --count) {
        value.insert(
            read_value<std::pair<typename Value::key_type, typename Value::mapped_type>>());
      }
    } else if constexpr (std::ranges::range<Value>) {
      for (std::uint64_t count = read_number(); count > 0; --count) {
        value.push_back(read_value<typename Value::value_type>());
      }
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read_field(field); });
    }
    return value;
  }

  template <typename Value>
  void read_field(Value& field) {
    field = read_value<Value>();
  }

  static void require(bool is_well_formed) {
    if (!is_well_formed) throw std::invalid_argument("it is truncated or malformed");
  }

 private:
  std::string_view bytes_;
};

}  // namespace nimbara::bench
