# Unity builds: the .cpp files of a target are compiled in groups, which parse their headers and
# instantiate their templates once (journal/continuous-integration.md). Two files of a group can't
# define the same file-local name; the compiler reports a redefinition, and one needs another name.
#
# CMake's UNITY_BUILD is not used, because it includes absolute paths, so that checkouts share no
# ccache entries, and because a new file moves others into different batches.
option(NIMBARA_UNITY "Compile the .cpp files of a target in groups" ON)
set(max_mean_group_size 8)

file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/unity_exclusions.txt unity_exclusions REGEX "^[^#]")
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/unity_exclusions.txt)

# Replaces the .cpp files of `target` with generated files that include them. Files with
# their own COMPILE_DEFINITIONS stay. The hash of a file's name selects its group, and the group count
# is a power of two, so a new file never brings two existing files together.
function(nimbara_replace_sources_with_groups target)
  get_target_property(sources ${target} SOURCES)
  set(paths "")
  set(remaining_sources "")
  foreach(source ${sources})
    get_source_file_property(definitions ${source} COMPILE_DEFINITIONS)
    get_filename_component(path ${source} ABSOLUTE)
    file(RELATIVE_PATH path ${CMAKE_SOURCE_DIR} ${path})
    if(definitions OR path IN_LIST unity_exclusions OR NOT path MATCHES "\\.cpp$")
      list(APPEND remaining_sources ${source})
    else()
      list(APPEND paths ${path})
    endif()
  endforeach()

  list(LENGTH sources source_count)
  set(group_count 1)
  set(capacity ${max_mean_group_size})
  while(source_count GREATER capacity)
    math(EXPR group_count "${group_count} * 2")
    math(EXPR capacity "${capacity} * 2")
  endwhile()

  set(groups "")
  foreach(path ${paths})
    get_filename_component(name ${path} NAME)
    string(MD5 hash ${name})
    string(SUBSTRING ${hash} 0 4 hash)
    math(EXPR group "0x${hash} % ${group_count}")
    list(APPEND groups ${group})
    string(APPEND includes_${group} "#include \"${path}\"\n")
  endforeach()
  list(REMOVE_DUPLICATES groups)
  foreach(group ${groups})
    set(group_file ${CMAKE_CURRENT_BINARY_DIR}/${target}_unity_${group}.cpp)
    file(CONFIGURE OUTPUT ${group_file} CONTENT "${includes_${group}}" @ONLY)
    list(APPEND remaining_sources ${group_file})
  endforeach()
  set_property(TARGET ${target} PROPERTY SOURCES ${remaining_sources})
  target_include_directories(${target} PRIVATE ${CMAKE_SOURCE_DIR})
  # GCC takes a type of an anonymous namespace in an included file for a mistake in a header.
  target_compile_options(${target} PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-subobject-linkage>)
endfunction()

# Groups the sources of `target` at the end of the current directory, when all are known.
function(nimbara_enable_unity target)
  if(NIMBARA_UNITY)
    cmake_language(EVAL CODE "cmake_language(DEFER CALL nimbara_replace_sources_with_groups ${target})")
  endif()
endfunction()
