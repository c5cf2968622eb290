#include "script/create_generations.h"

#include <algorithm>
#include <boost/algorithm/string/classification.hpp>
#include <boost/algorithm/string/split.hpp>
#include <boost/crc.hpp>
#include <set>

#include "script/loader.h"

namespace nimbara::script {
namespace {

using Entry = proto::Content::CreateHandler;

// Added to the fraction of words that two handlers share.
constexpr double same_digest_score = 2;
constexpr double same_script_score = 0.25;

struct Description {
  Entry entry;
  std::string script_name;
  std::set<std::string> words;
  bool is_matched = false;
};
using Descriptions = std::map<std::string, std::vector<Description>>;  // By type name.
using ScriptLines = std::map<std::string, std::vector<std::string>>;

Description describe_source(const Handler& handler, const ScriptLines& script_lines) {
  Description description;
  boost::crc_32_type digest;
  for (const SourceRange& range : handler.source_ranges) {
    description.script_name = range.script_name;
    const std::vector<std::string>& lines = script_lines.at(range.script_name);
    for (int line = std::max(range.first_line, 1);
         line <= range.last_line && line <= std::ssize(lines); ++line) {
      std::vector<std::string> words;
      boost::split(words, lines[line - 1], boost::is_space() || boost::is_punct());
      for (const std::string& word : words) digest.process_bytes(word.data(), word.size());
      description.words.insert(words.begin(), words.end());
    }
  }
  description.entry.set_generation(handler.generation);
  description.entry.set_source_digest(digest.checksum());
  return description;
}

// Returns no value if the scripts don't load.
std::optional<Descriptions> describe_handlers(const proto::Content& content) {
  Sandbox sandbox;
  HandlerTable handlers;
  if (!load_scripts(sandbox, handlers, game::Content(content), node_load_budget).empty())
    return std::nullopt;
  ScriptLines script_lines;
  for (const proto::Script& script : content.scripts())
    boost::split(script_lines[script.name()], script.source(),
                 [](char byte) { return byte == '\n'; });
  std::set<std::string> type_names{std::string(game::character_type_name)};
  for (const proto::TypeDefinition& type : content.types()) type_names.insert(type.name());
  Descriptions descriptions;
  for (const std::string& name : type_names) {
    for (const Handler& handler : handlers.find(HandlerType::create, name))
      descriptions[name]
          .emplace_back(describe_source(handler, script_lines))
          .entry.set_type_name(name);
  }
  return descriptions;
}

double measure_similarity(const Description& left, const Description& right) {
  const auto shared_count = static_cast<double>(std::ranges::count_if(
      left.words, [&](const std::string& word) { return right.words.contains(word); }));
  const double word_count =
      static_cast<double>(left.words.size() + right.words.size()) - shared_count;
  return (left.entry.source_digest() == right.entry.source_digest() ? same_digest_score : 0) +
         (left.script_name == right.script_name ? same_script_score : 0) +
         shared_count / std::max(word_count, 1.0);
}

// Both are of one type. Of a retired handler only the digest is known.
void match_handlers(std::vector<Description>& previous, std::vector<Description>& edited) {
  std::multimap<double, std::pair<Description*, Description*>, std::greater<>> pairs;
  std::uint32_t next_generation = 0;
  for (Description& source : previous) {
    next_generation = std::max(next_generation, source.entry.generation() + 1);
    for (Description& destination : edited) {
      const double similarity = measure_similarity(source, destination);
      if (!source.entry.is_retired() || similarity >= same_digest_score)
        pairs.emplace(similarity, std::pair{&source, &destination});
    }
  }
  for (Description& destination : edited) destination.entry.set_generation(next_generation);
  for (const auto& [similarity, pair] : pairs) {
    const auto [source, destination] = pair;
    if (source->is_matched || destination->is_matched) continue;
    source->is_matched = destination->is_matched = true;
    destination->entry.set_generation(source->entry.generation());
  }
}

}  // namespace

void inherit_create_generations(const proto::Content& current, proto::Content& edited) {
  *edited.mutable_create_handlers() = current.create_handlers();
  const auto serialize = &proto::Script::SerializeAsString;
  if (std::ranges::equal(current.scripts(), edited.scripts(), {}, serialize, serialize)) return;
  std::optional<Descriptions> previous = describe_handlers(current);
  std::optional<Descriptions> next = describe_handlers(edited);
  if (!previous || !next) return;
  for (const Entry& entry : current.create_handlers()) {
    if (entry.is_retired()) (*previous)[entry.type_name()].push_back({.entry = entry});
  }
  for (auto& [type_name, descriptions] : *previous) {
    match_handlers(descriptions, (*next)[type_name]);
    for (const Description& description : descriptions) {
      if (!description.is_matched)
        (*next)[type_name].emplace_back(description).entry.set_is_retired(true);
    }
  }
  edited.clear_create_handlers();
  for (const auto& [type_name, descriptions] : *next) {
    for (const Description& description : descriptions)
      *edited.add_create_handlers() = description.entry;
  }
  const auto is_default = [](const Entry& entry) {
    return entry.generation() == 0 && !entry.is_retired();
  };
  if (std::ranges::all_of(edited.create_handlers(), is_default)) edited.clear_create_handlers();
}

}  // namespace nimbara::script
