nimbara_add_library(world nimbara_assets nimbara_level nimbara_script nimbara_net tomlplusplus::tomlplusplus)

# Embeds the files of `nimbara init` as the initializers of a table of {path, contents}.
set(file_table "")
function(embed_file source path)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(READ ${source} contents)
  set(file_table "${file_table}{\"${path}\", R\"file(${contents})file\"},\n" PARENT_SCOPE)
endfunction()

set(starter ${CMAKE_CURRENT_SOURCE_DIR}/starter)
file(GLOB_RECURSE paths CONFIGURE_DEPENDS RELATIVE ${starter} ${starter}/*.toml ${starter}/*.lua)
foreach(path ${paths})
  embed_file(${starter}/${path} ${path})
endforeach()
embed_file(${starter}/gitignore .gitignore)
embed_file(${starter}/luarc.json .luarc.json)
embed_file(${CMAKE_SOURCE_DIR}/sdk/lua/nimbara.lua annotations/nimbara.lua)
embed_file(${CMAKE_SOURCE_DIR}/sdk/lua/nimbara_test.lua annotations/nimbara_test.lua)
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/generated/world/starter_files.inc
     CONTENT "@file_table@" @ONLY)
