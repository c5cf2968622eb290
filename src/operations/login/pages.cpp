#include "operations/login/pages.h"

#include <fmt/core.h>

namespace nimbara::login {
namespace {

constexpr std::string_view page_style =
    "body{font:18px/1.5 system-ui,sans-serif;background:#14181f;color:#e8ecf2;max-width:26em;"
    "margin:15vh auto;padding:0 "
    "1em;overflow-wrap:anywhere}p::first-letter{text-transform:uppercase}"
    "a{display:block;margin:.6em 0;padding:.7em;border-radius:.4em;background:#3565d6;color:#fff;"
    "text-align:center;text-decoration:none}";

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    const bool is_markup = std::string_view("<>&\"'").find(character) != std::string_view::npos;
    escaped += is_markup ? fmt::format("&#{};", int{character}) : std::string(1, character);
  }
  return escaped;
}

}  // namespace

HttpResponse make_page(unsigned status_code, std::string_view title, std::string_view message,
                       const std::vector<PageLink>& links) {
  std::string body = fmt::format(
      R"(<!doctype html><html lang="en"><meta name="viewport" content="width=device-width">)"
      "<title>{0}</title><style>{1}</style><h1>{0}</h1><p>{2}.</p>",
      escape_html(title), page_style, escape_html(message));
  for (const PageLink& link : links)
    body += fmt::format(R"(<a href="{}">{}</a>)", escape_html(link.url), escape_html(link.label));
  return {status_code,
          "text/html; charset=utf-8",
          body + "</html>\n",
          {{"Content-Security-Policy",
            "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'"},
           {"Referrer-Policy", "no-referrer"}}};
}

}  // namespace nimbara::login
