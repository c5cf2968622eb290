// Usage: node relocate_links.js PREFIX. Adapts the relative links of the staged Markdown files to the packages' layout.
// A link to a file that the packages lack becomes its path in the source tree.
import fs from "node:fs";
import path from "node:path";

// Pairs of a path prefix in the source tree and in a package. The first match applies.
const LOCATIONS = [
  ["README.md", "share/doc/nimbara/README.md"],
  ["CHANGELOG.md", "share/doc/nimbara/CHANGELOG.md"],
  ["docs/", "share/doc/nimbara/"],
  ["src/protocol/", "share/nimbara/protocol/"],
  ["", "share/nimbara/"],
];
const prefix = process.argv[2];

function convertPath(file, fromIndex) {
  const location = LOCATIONS.find((pair) => file.startsWith(pair[fromIndex]));
  return location[1 - fromIndex] + file.slice(location[fromIndex].length);
}

function relocateLink(page, markup, label, link) {
  const [file, anchor] = link.split("#");
  const sourcePath = path.join(path.dirname(convertPath(page, 1)), file);
  const target = convertPath(sourcePath, 0);
  if (!fs.existsSync(path.join(prefix, target))) {
    return sourcePath.endsWith(label.replaceAll("`", "")) ? `\`${sourcePath}\` (in the source)` : `${label} (\`${sourcePath}\` in the source)`;
  }
  return `${markup}[${label}](${path.relative(path.dirname(page), target) || "."}${anchor ? `#${anchor}` : ""})`;
}

for (const page of fs.readdirSync(prefix, { recursive: true }).filter((name) => name.endsWith(".md"))) {
  const text = fs.readFileSync(path.join(prefix, page), "utf8");
  // The first two alternatives skip code.
  fs.writeFileSync(path.join(prefix, page), text.replace(/```[^]*?```|`[^`\n]*`|(!?)\[((?:`[^`\n]*`|[^\]`[])*)\]\((?!\w+:|#)([^)\s]+)\)/g,
    (match, markup, label, link) => (link ? relocateLink(page, markup, label, link) : match)));
}
