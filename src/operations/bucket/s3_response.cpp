#include "operations/bucket/s3_response.h"

#include <expat.h>

#include <map>
#include <memory>
#include <utility>

#include "http/url.h"

namespace nimbara::bucket {
namespace {

constexpr std::size_t max_element_path_length = 256;
constexpr std::size_t max_error_text_length = 300;

// The texts of the elements, by a path such as "/Error/Code".
using ElementTexts = std::map<std::string, std::vector<std::string>>;

struct XmlReader {
  XML_Parser parser = nullptr;
  std::string path;
  std::string text;
  ElementTexts texts;
};

void start_element(void* data, const char* name, const char** /*attributes*/) {
  auto& reader = *static_cast<XmlReader*>(data);
  reader.path.append("/").append(name);
  reader.text.clear();
  if (reader.path.size() > max_element_path_length) XML_StopParser(reader.parser, XML_FALSE);
}

void end_element(void* data, const char* /*name*/) {
  auto& reader = *static_cast<XmlReader*>(data);
  reader.texts[reader.path].push_back(std::exchange(reader.text, {}));
  reader.path.resize(reader.path.rfind('/'));
}

void add_text(void* data, const char* text, int byte_count) {
  static_cast<XmlReader*>(data)->text.append(text, byte_count);
}

// Its entities could expand without bound.
void refuse_document_type(void* data, const char* /*name*/, const char* /*system_id*/,
                          const char* /*public_id*/, int /*has_internal_subset*/) {
  XML_StopParser(static_cast<XmlReader*>(data)->parser, XML_FALSE);
}

// Returns no element for malformed XML.
ElementTexts read_element_texts(std::string_view xml) {
  const std::unique_ptr<XML_ParserStruct, void (*)(XML_Parser)> parser(XML_ParserCreate(nullptr),
                                                                       XML_ParserFree);
  if (!parser) throw std::bad_alloc();
  XmlReader reader{parser.get()};
  XML_SetUserData(parser.get(), &reader);
  XML_SetElementHandler(parser.get(), start_element, end_element);
  XML_SetCharacterDataHandler(parser.get(), add_text);
  XML_SetStartDoctypeDeclHandler(parser.get(), refuse_document_type);
  if (XML_Parse(parser.get(), xml.data(), static_cast<int>(xml.size()), XML_TRUE) != XML_STATUS_OK)
    return {};
  return std::move(reader.texts);
}

std::string get_first_text(const ElementTexts& texts, const std::string& path) {
  const auto element = texts.find(path);
  return element == texts.end() ? "" : element->second.front();
}

}  // namespace

std::optional<ListingPage> parse_listing(std::string_view xml) {
  ElementTexts texts = read_element_texts(xml);
  const std::string truncation = get_first_text(texts, "/ListBucketResult/IsTruncated");
  ListingPage page{std::move(texts["/ListBucketResult/Contents/Key"])};
  if (truncation == "false") return page;
  page.continuation_token = get_first_text(texts, "/ListBucketResult/NextContinuationToken");
  if (truncation != "true" || page.continuation_token.empty()) return std::nullopt;
  return page;
}

std::string describe_error_body(std::string_view xml) {
  const ElementTexts texts = read_element_texts(xml);
  if (!texts.contains("/Error/Code")) return "";
  std::string text =
      get_first_text(texts, "/Error/Code") + ": " + get_first_text(texts, "/Error/Message");
  std::erase_if(text,
                [](char character) { return character != ' ' && !is_visible_ascii(character); });
  return text.substr(0, max_error_text_length);
}

}  // namespace nimbara::bucket
