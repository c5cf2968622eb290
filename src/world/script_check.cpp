#include "world/script_check.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

#include "script/bindings/source_checks.h"

namespace nimbara::world {

script::HandlerCounts add_scripts(const SourceFiles& files, proto::Content& content,
                                  std::vector<ValidationError>& errors) {
  constexpr std::string_view byte_order_mark = "\xEF\xBB\xBF";
  for (const auto& [path, text] : files) {
    if (!is_script_file(path)) continue;
    std::string source =
        text.substr(text.starts_with(byte_order_mark) ? byte_order_mark.size() : 0);
    // Checkouts with different line endings then give one definition.
    boost::replace_all(source, "\r\n", "\n");
    const std::size_t valid_byte_count =
        google::protobuf::internal::UTF8SpnStructurallyValid(source);
    if (valid_byte_count < source.size() ||
        !google::protobuf::internal::IsStructurallyValidUTF8(path)) {
      const std::size_t line = std::ranges::count(source.substr(0, valid_byte_count), '\n') + 1;
      errors.push_back({path, line, "the file or its name is not UTF-8; save it as UTF-8"});
      continue;
    }
    proto::Script& script = *content.add_scripts();
    script.set_name(path);
    script.set_source(std::move(source));
  }
  // After another error, types and zones that the scripts name may be absent.
  if (!errors.empty()) return {};
  script::HandlerCounts create_handler_counts;
  std::vector<script::LoadError> load_errors =
      script::validate_scripts(content, &create_handler_counts);
  if (load_errors.empty()) load_errors = script::find_renamed_properties(content);
  for (const script::LoadError& error : load_errors) {
    errors.push_back({error.file.empty() ? "scripts" : error.file,
                      static_cast<std::size_t>(error.line), error.message});
  }
  return create_handler_counts;
}

}  // namespace nimbara::world
