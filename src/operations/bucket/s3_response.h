// The XML bodies of an S3 server's responses.
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace nimbara::bucket {

struct ListingPage {
  std::vector<std::string> keys;
  std::string continuation_token;  // Empty in the last page.
};

// Returns no value unless `xml` is a complete result of ListObjectsV2.
[[nodiscard]] std::optional<ListingPage> parse_listing(std::string_view xml);
// Returns "CODE: MESSAGE" in at most 300 printable ASCII characters, or "" for another body.
[[nodiscard]] std::string describe_error_body(std::string_view xml);

}  // namespace nimbara::bucket
