nimbara_add_library(monitoring nimbara_http nimbara_protocol nlohmann_json::nlohmann_json ${PROMETHEUS_LIBRARY})
