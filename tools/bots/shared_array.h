// Memory that a process shares with the children that it forks afterwards.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <system_error>

namespace nimbara::bench {

// The elements are value-initialized, and must not own memory.
template <typename Element>
requires std::is_trivially_destructible_v<Element>
class SharedArray {
 public:
  explicit SharedArray(std::size_t count) : count_(count) {
    void* memory = ::mmap(nullptr, get_byte_count(), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
    elements_ = static_cast<Element*>(memory);
    std::uninitialized_value_construct_n(elements_, count);
  }
  ~SharedArray() { ::munmap(elements_, get_byte_count()); }
  SharedArray(const SharedArray&) = delete;
  SharedArray& operator=(const SharedArray&) = delete;

  [[nodiscard]] std::size_t size() const { return count_; }
  [[nodiscard]] Element* begin() const { return elements_; }
  [[nodiscard]] Element* end() const { return elements_ + count_; }
  [[nodiscard]] Element& operator[](std::size_t index) const { return elements_[index]; }

 private:
  // mmap refuses a length of 0.
  [[nodiscard]] std::size_t get_byte_count() const { return count_ * sizeof(Element) + 1; }

  std::size_t count_;
  Element* elements_ = nullptr;
};

}  // namespace nimbara::bench
