// A vector for the large arrays that the replay reads in every step, where TLB misses dominate.
#pragma once

#include <sys/mman.h>

#include <new>
#include <vector>

namespace nimbara::bench {

inline constexpr std::size_t huge_page_byte_count = std::size_t{2} << 20U;

template <typename Element>
struct HugePageAllocator {
  using value_type = Element;  // NOLINT(readability-identifier-naming)

  [[nodiscard]] static Element* allocate(std::size_t count) {
    void* memory = ::operator new(count * sizeof(Element), get_alignment(count));
    // If the kernel refuses, the memory keeps its small pages.
    if (fills_huge_page(count)) ::madvise(memory, count * sizeof(Element), MADV_HUGEPAGE);
    return static_cast<Element*>(memory);
  }
  static void deallocate(Element* elements, std::size_t count) {
    ::operator delete(elements, get_alignment(count));
  }
  bool operator==(const HugePageAllocator&) const = default;

 private:
  static bool fills_huge_page(std::size_t count) {
    return count * sizeof(Element) >= huge_page_byte_count;
  }
  static std::align_val_t get_alignment(std::size_t count) {
    return std::align_val_t{fills_huge_page(count) ? huge_page_byte_count : alignof(Element)};
  }
};

template <typename Element>
using HugePageVector = std::vector<Element, HugePageAllocator<Element>>;

}  // namespace nimbara::bench
