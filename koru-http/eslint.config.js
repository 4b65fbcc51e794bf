import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { files: ["src/main/**", "src/benchmark/**"], languageOptions: { globals: globals.browser } },
  { files: ["src/test/**", "src/benchmark/**"], languageOptions: { globals: globals.node } },
];
