import js from "@eslint/js";
import globals from "globals";
import typescript from "typescript-eslint";

export default [
  { ignores: ["build/", "run/", "sdk/typescript/dist/", "sdk/typescript/src/generated/"] },
  js.configs.recommended,
  ...typescript.configs.recommendedTypeChecked.map((config) => ({ ...config, files: ["**/*.ts"] })),
  { files: ["**/*.ts"], languageOptions: { parserOptions: { projectService: true } } },
  { files: ["web/**", "examples/*/client/**"], languageOptions: { globals: globals.browser } },
  { ignores: ["web/**", "examples/*/client/**"], languageOptions: { globals: globals.node } },
  {
    // The stock interface shows that the API of client scripts suffices.
    files: ["web/play/stock/**"],
    rules: { "no-restricted-imports": ["error", { patterns: ["../*", "preact", "three*"] }] },
  },
  {
    rules: {
      eqeqeq: "error",
      "prefer-const": "error",
      // Text from the cluster must never be parsed as markup.
      "no-restricted-properties": [
        "error",
        { property: "innerHTML" },
        { property: "outerHTML" },
        { property: "insertAdjacentHTML" },
      ],
    },
  },
];
