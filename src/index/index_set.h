// The indexes of a shard. Their keys are a function of the definition and of the objects' data.
#pragma once

#include <map>

#include "index/index_key.h"
#include "objects/paged_map.h"

namespace nimbara {

// A copy shares the pages, and another thread may read it.
class IndexSet {
 public:
  struct Index {
    static constexpr std::size_t max_page_byte_count = 1'024;

    proto::IndexSchema schema;
    PagedMap keys{max_page_byte_count};
    // Otherwise it may lack the objects that have not changed since it was declared.
    bool is_complete = false;

    // Returns whether it is complete and no object of it awaits a migration.
    [[nodiscard]] bool is_ready() const;
  };
  using IndexMap = std::map<std::string, Index>;  // By serialized schema.

  [[nodiscard]] const IndexMap& get_indexes() const { return indexes_; }
  [[nodiscard]] const Index* find_index(const proto::IndexSchema& schema) const;
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] std::size_t get_byte_count() const;

  // Adds an incomplete index for each new schema, and drops those that `definition` lacks.
  void install_definition(const proto::WorldDefinition& definition);
  // Call it for each change of the store. `before` is null for an object that enters it, or that an
  // index may lack. `after` is null for one that leaves it.
  void update_keys(const Object* before, const Object* after);
  void mark_complete();

  // Throws Rejection if a part is malformed.
  void load_parts(const google::protobuf::RepeatedPtrField<proto::IndexPart>& parts);
  void visit_parts(const std::function<void(proto::IndexPart)>& visitor) const;

 private:
  IndexMap indexes_;
};

}  // namespace nimbara
