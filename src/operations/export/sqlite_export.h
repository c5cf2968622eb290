// A consistent cut as an SQLite database. docs/operations/import-and-export.md lists its tables.
#pragma once

#include <filesystem>

#include "operations/history/follower/city_snapshot.h"

namespace nimbara::data_export {

// Creates and syncs `file`, and returns the number of objects. Throws std::runtime_error.
std::size_t write_database(const history::CitySnapshot& city, const std::filesystem::path& file);

}  // namespace nimbara::data_export
