add_custom_target(reproductions_tests DEPENDS nimbara nimbara_c nimbara_interposer nimbara_typescript)

# Sanitizers slow the servers about tenfold, which changes whether a trigger takes effect.
if(NIMBARA_SANITIZERS)
  return()
endif()

execute_process(COMMAND id -u OUTPUT_VARIABLE user_id OUTPUT_STRIP_TRAILING_WHITESPACE)
set(environment NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara> NIMBARA_C_LIBRARY=$<TARGET_FILE:nimbara_c>
    NIMBARA_INTERPOSER=$<TARGET_FILE:nimbara_interposer>)

# Adds a test for each script of `directory` and each of its variants. The remaining arguments are
# those of run.js.
function(add_reproductions suite directory)
  file(GLOB_RECURSE scripts CONFIGURE_DEPENDS ${directory}/*.js)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${scripts})
  foreach(script ${scripts})
    file(STRINGS ${script} root_line REGEX "^// Needs root")
    if(root_line AND NOT user_id EQUAL 0)
      continue()
    endif()
    string(REGEX REPLACE ".*/${directory}/(.*)\\.js$" "\\1" name ${script})
    file(STRINGS ${script} variant_line REGEX "^// Variants:")
    string(REGEX MATCHALL "--[a-z-]+" variants "${variant_line}")
    file(STRINGS ${script} browser_import REGEX "harness/pages.js")
    file(STRINGS ${script} timing_line REGEX "^// Needs an idle machine")
    file(STRINGS ${script} duration_line REGEX "^// Takes about")
    string(REGEX MATCH "[0-9]+" duration_s "${duration_line}")
    set(labels reproductions)
    if(timing_line)
      list(APPEND labels timing)
    endif()
    foreach(variant "" ${variants})
      add_test(NAME ${suite}.${name}${variant}
               COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/run.js ${script} ${variant} ${ARGN}
               WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
      set_tests_properties(${suite}.${name}${variant} PROPERTIES LABELS "${labels}" TIMEOUT 900
                           ENVIRONMENT "${environment}")
      if(duration_s) # ctest starts the tests with the highest cost first.
        set_tests_properties(${suite}.${name}${variant} PROPERTIES COST ${duration_s})
      endif()
      if(browser_import)
        set_tests_properties(${suite}.${name}${variant} PROPERTIES PROCESSORS 2)
      endif()
    endforeach()
  endforeach()
endfunction()

add_reproductions(OpenBugTest open --expect-failure)
add_reproductions(OpenBugControlTest open --control)
add_reproductions(FixedBugTest fixed)
