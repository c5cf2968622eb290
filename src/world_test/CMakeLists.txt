nimbara_add_library(world_test nimbara_auth nimbara_client nimbara_gateway nimbara_log
  nimbara_simulation nimbara_simulator nimbara_world)

# Embeds each Lua file as a string literal.
foreach(name bridge test_api)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${name}.lua)
  file(READ ${name}.lua source)
  file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/world_test/${name}.inc
       CONTENT "R\"lua(@source@)lua\"" @ONLY)
endforeach()
