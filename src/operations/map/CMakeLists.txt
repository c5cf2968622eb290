nimbara_add_library(map nimbara_http nimbara_launcher nimbara_level nlohmann_json::nlohmann_json)

set(play_directory ${CMAKE_SOURCE_DIR}/web/play)
set(play_bundle ${CMAKE_CURRENT_BINARY_DIR}/play/main.js)
file(GLOB_RECURSE play_sources CONFIGURE_DEPENDS ${play_directory}/*.ts)
add_custom_command(
  OUTPUT ${play_bundle}
  COMMAND flock sdk/typescript node_modules/.bin/esbuild web/play/main.ts --bundle --minify
          --format=esm --log-level=warning --outfile=${play_bundle}
  DEPENDS ${play_sources} nimbara_typescript ${CMAKE_BINARY_DIR}/sdk/typescript/built
  WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})

# The name of a file's directory is its page.
file(GLOB assets CONFIGURE_DEPENDS ${CMAKE_SOURCE_DIR}/web/*/*)
list(FILTER assets INCLUDE REGEX "\\.(css|html|js|svg)$")
list(APPEND assets ${play_bundle})
set(asset_table ${CMAKE_BINARY_DIR}/generated/map/assets.inc)
add_custom_command(
  OUTPUT ${asset_table}
  COMMAND ${CMAKE_COMMAND} "-Dassets=${assets}" -Doutput=${asset_table}
          -P ${CMAKE_SOURCE_DIR}/cmake/embed_assets.cmake
  DEPENDS ${assets} ${CMAKE_SOURCE_DIR}/cmake/embed_assets.cmake
  VERBATIM)
target_sources(nimbara_map PRIVATE ${asset_table})
add_custom_target(nimbara_web_assets DEPENDS ${asset_table})
add_dependencies(nimbara_map nimbara_web_assets)
