#include "operations/login/key_files.h"

#include <fmt/core.h>

#include <boost/algorithm/string/trim.hpp>

#include "auth/token_key_watcher.h"
#include "net/files.h"
#include "net/openssl.h"
#include "storage/posix_file_system.h"

namespace nimbara::login {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t sealing_key_byte_count = 32;

void rename_durably(const fs::path& source, const fs::path& target) {
  fs::rename(source, target);
  storage::PosixFileSystem().sync_directory(target.parent_path());
}

void replace_file(const fs::path& file, const std::string& contents, unsigned mode) {
  const fs::path staged_file = file.string() + ".new";
  fs::remove(staged_file);
  net::write_new_file(staged_file, contents, mode);
  rename_durably(staged_file, file);
}

template <typename Parser>
auto parse_key_file(const fs::path& file, Parser parse_text) {
  if (!fs::exists(file)) {
    throw std::runtime_error(fmt::format(
        "{} does not exist; run `nimbara login-key add` once, and give every instance its files",
        file.string()));
  }
  const std::string text = net::read_file(file);
  try {
    return parse_text(text);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format("{}: {}", file.string(), error.what()));
  }
}

SigningKey load_key(const fs::path& file) {
  return parse_key_file(file, [](const std::string& text) { return SigningKey(text); });
}

}  // namespace

KeyFiles::KeyFiles(const fs::path& cluster_directory)
    : directory_(cluster_directory / "credentials" / "login"),
      signing_file_(directory_ / "signing_key.pem"),
      next_file_(directory_ / "next_signing_key.pem"),
      sealing_file_(directory_ / "sealing_key"),
      public_file_(net::get_role_directory(directory_.parent_path(), Role::gateway) /
                   token_key_file_name) {}

bool KeyFiles::has_signing_key() const { return fs::exists(signing_file_); }

SigningKey KeyFiles::load_signing_key() const { return load_key(signing_file_); }

std::string KeyFiles::load_sealing_key() const {
  return parse_key_file(sealing_file_, [](const std::string& text) {
    std::string key = boost::trim_copy(text);
    if (key.size() >= 2 * sealing_key_byte_count) return key;
    throw std::runtime_error(fmt::format("it has {} characters; expected at least {}", key.size(),
                                         2 * sealing_key_byte_count));
  });
}

// The first key is activated last, so that a repetition completes an interrupted call.
void KeyFiles::add_key() const {
  std::string public_text;
  if (fs::exists(public_file_)) {
    for (const PublicKey& key : parse_key_file(public_file_, parse_public_keys))
      public_text += key.format_pem();
    if (parse_public_keys(public_text).size() == max_token_key_count) {
      throw std::runtime_error(
          fmt::format("{} has {} keys, which is the limit; run `nimbara login-key prune`",
                      public_file_.string(), max_token_key_count));
    }
  }
  if (!fs::exists(sealing_file_))
    replace_file(sealing_file_, net::draw_random_hex(sealing_key_byte_count) + "\n", 0600);
  fs::permissions(directory_, fs::perms::owner_all);  // It also has the providers' secrets.
  if (!fs::exists(next_file_)) replace_file(next_file_, SigningKey::generate_pem(), 0600);
  const std::string pem = load_key(next_file_).get_public_key().format_pem();
  if (public_text.find(pem) == std::string::npos)
    replace_file(public_file_, public_text + pem, 0644);
  if (!has_signing_key()) activate_key();
}

void KeyFiles::activate_key() const {
  std::ignore = load_key(next_file_);
  rename_durably(next_file_, signing_file_);
}

void KeyFiles::prune_public_keys() const {
  std::string public_text = load_signing_key().get_public_key().format_pem();
  if (fs::exists(next_file_)) public_text += load_key(next_file_).get_public_key().format_pem();
  replace_file(public_file_, public_text, 0644);
}

}  // namespace nimbara::login
