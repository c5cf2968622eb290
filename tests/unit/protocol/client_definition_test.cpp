#include "protocol/codec/client_definition.h"

#include <gmock/gmock.h>

#include "protocol/content.pb.h"

namespace nimbara {
namespace {

TEST(ClientDefinitionTest, KeepsGeometryAndHidesServerData) {
  proto::Content content;
  content.add_scripts()->set_source("secret");
  content.add_placement_keys("secret");
  proto::TypeDefinition& type = *content.add_types();
  type.add_fields()->set_name("secret");
  type.add_retired_fields()->mutable_field()->set_name("secret");
  content.add_retired_types()->set_name("secret");
  proto::FieldDefinition& public_field = *type.add_fields();
  public_field.set_name("color");
  public_field.set_visibility(proto::FieldDefinition::VISIBILITY_PUBLIC);
  proto::WorldDefinition definition;
  definition.set_content(content.SerializeAsString());
  definition.add_buildings()->set_height(7);
  definition.add_districts()->add_replica_addresses("secret");
  definition.mutable_new_character()->set_server_state("secret");

  const proto::WorldDefinition filtered = make_client_definition(definition);

  EXPECT_THAT(filtered.SerializeAsString(), testing::Not(testing::HasSubstr("secret")));
  EXPECT_THAT(filtered.content(), testing::HasSubstr("color"));
  EXPECT_EQ(filtered.buildings_size(), 1);
}

}  // namespace
}  // namespace nimbara
