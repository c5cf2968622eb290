nimbara_add_library(login nimbara_auth nimbara_console nimbara_http nimbara_world)
target_compile_definitions(nimbara_login PRIVATE NIMBARA_VERSION="${PROJECT_VERSION}")
