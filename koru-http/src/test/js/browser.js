import { mkdir } from "node:fs/promises";
import { join } from "node:path";
import { chromium } from "playwright-core";
import { runProgram } from "./local-cluster.js";

/** Starts a browser that trusts the cluster's CA and `otherCaFiles` as a user's would: through its certificate database. */
export async function launchBrowser(cluster, ...otherCaFiles) {
  const database = join(cluster.directory, ".pki/nssdb");
  await mkdir(database, { recursive: true });
  for (const file of [cluster.caFile, ...otherCaFiles]) {
    await runProgram("certutil", ["-d", `sql:${database}`, "-A", "-t", "C,,", "-n", file, "-i", file]);
  }
  const executablePath = process.env.CHROMIUM ?? (await runProgram("which", ["chromium"])).stdout.trim();
  return chromium.launch({ executablePath, env: { ...process.env, HOME: cluster.directory } });
}

export async function signIn(browser, url, token, pageOptions) {
  const page = await browser.newPage(pageOptions);
  await page.goto(url);
  await submitToken(page, token);
  return page;
}

export async function submitToken(page, token) {
  await page.getByLabel("API token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

export async function submitAction(page, buttonName, reason = "") {
  await page.getByRole("button", { name: buttonName }).click();
  await page.getByLabel("Reason").fill(reason);
  await page.getByRole("button", { name: "Confirm" }).click();
}
