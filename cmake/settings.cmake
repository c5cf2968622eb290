# Compiler and linker settings.
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(NIMBARA_PLANTED_BUGS "Compile the deliberate bugs of core/planted_bugs.h; tests only" OFF)
option(NIMBARA_FUZZING "Instrument the code for libFuzzer; needs Clang" OFF)
set(NIMBARA_SANITIZERS "" CACHE STRING "Value of -fsanitize, or empty")

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
add_link_options(-fuse-ld=mold)
if(NIMBARA_PLANTED_BUGS)
  add_compile_definitions(NIMBARA_PLANTED_BUGS)
endif()
if(NIMBARA_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${NIMBARA_SANITIZERS} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${NIMBARA_SANITIZERS})
endif()
if(NIMBARA_SANITIZERS STREQUAL "thread")
  add_compile_options(-Wno-tsan) # Asio's fences, which TSan ignores, give a warning per handler.
endif()
if(NIMBARA_FUZZING)
  # Clang 22 reports a deprecated function inside the std::stable_sort of libstdc++ 12.
  add_compile_options(-fsanitize=fuzzer-no-link -Wno-deprecated-declarations)
endif()

find_program(ccache_program ccache)
if(ccache_program)
  execute_process(COMMAND ${ccache_program} --get-config cache_dir OUTPUT_VARIABLE ccache_directory
                  OUTPUT_STRIP_TRAILING_WHITESPACE)
  file(MAKE_DIRECTORY ${ccache_directory})
  set(CMAKE_CXX_COMPILER_LAUNCHER env CCACHE_BASEDIR=${CMAKE_SOURCE_DIR}
      CCACHE_NOHASHDIR=1 CCACHE_INODECACHE=1 CCACHE_SLOPPINESS=pch_defines,time_macros ${ccache_program})
  # ccache needs these options, like that sloppiness, for precompiled headers.
  if(NOT CMAKE_DISABLE_PRECOMPILE_HEADERS)
    add_compile_options($<$<CXX_COMPILER_ID:GNU>:-fpch-preprocess>
                        "$<$<COMPILE_LANG_AND_ID:CXX,Clang>:SHELL:-Xclang -fno-pch-timestamp>")
  endif()
endif()
