# The harness embeds this library and preloads it into servers. No server links it.
add_library(nimbara_interposer MODULE interposer.cpp write_journal.cpp)
target_include_directories(nimbara_interposer PRIVATE ${CMAKE_SOURCE_DIR})
# It runs before a sanitizer's runtime is initialized.
target_compile_options(nimbara_interposer PRIVATE -fno-sanitize=all)
target_link_options(nimbara_interposer PRIVATE -fno-sanitize=all)
