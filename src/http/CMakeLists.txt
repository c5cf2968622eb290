nimbara_add_library(http nimbara_net)
target_include_directories(nimbara_http SYSTEM PUBLIC ${CURL_INCLUDE_DIRS})
