import { chromium } from "playwright-core";
import { runProgram } from "./local-cluster.js";

export async function launchBrowser() {
  const executablePath = process.env.CHROMIUM ?? (await runProgram("which", ["chromium"])).stdout.trim();
  return chromium.launch({ executablePath });
}
