import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { launchBrowser, signIn, submitAction } from "./browser.js";
import { LocalCluster, waitUntilPassing } from "./local-cluster.js";
import { CLIENT_ID, LocalProvider } from "./local-provider.js";

const cluster = new LocalCluster();
const provider = new LocalProvider();
let browser;

before(async () => {
  await cluster.start();
  await provider.start(cluster.directory, [`${cluster.followerUrl}/`], {
    alice: ["main"],
    bob: ["grasping", "safety"],
    eve: ["guests"],
  });
  const configuration = {
    name: "corp",
    issuer: provider.issuer,
    client_id: CLIENT_ID,
    audiences: ["koru-ci"],
    scopes: ["email", "groups"],
    name_claim: "email",
    ca_certificate_pem: provider.certificatePem,
    rules: [
      { claims: ["groups=main"], role: "operator", components: ["main"] },
      { claims: ["groups=grasping"], role: "operator", components: ["grasping"] },
      { claims: ["groups=safety"], role: "approver" },
      { claims: ["repository=acme/grasping"], role: "operator", components: ["grasping"] },
    ],
  };
  const inventory = Array.from(
    { length: 200 },
    (_, index) => `robot-${index},site-${index % 20},a,task-${index % 7}\n`,
  );
  const runWithFile = async (group, verb, content) =>
    cluster.runCommand(group, verb, await cluster.createFile(`${group}.txt`, content));
  await runWithFile("fleet", "import", `robot_id,site,hardware_revision,task\n${inventory.join("")}`);
  browser = await launchBrowser(cluster, provider.caFile);
  await Promise.all([cluster.registerModels(), runWithFile("identity-provider", "set", JSON.stringify(configuration))]);
  // A controller offers the provider once it has applied it.
  const page = await browser.newPage();
  await waitUntilPassing(async () =>
    assert.equal((await (await page.goto(`${cluster.followerUrl}/v1/sign-in-options`)).json()).items.length, 1),
  );
  await page.close();
});

after(async () => {
  await browser?.close();
  provider.stop();
  await cluster.stop();
});

async function submitUser(page, user) {
  await page.getByLabel("User").fill(user);
  await page.getByRole("button", { name: "Log in" }).click();
}

async function signInAtProvider(user, route = "") {
  const page = await browser.newPage();
  await page.goto(`${cluster.followerUrl}/${route}`);
  await page.getByRole("button", { name: "Continue with corp" }).click();
  await submitUser(page, user);
  return page;
}

async function assertRefused(command, message) {
  await assert.rejects(command, (error) => {
    assert.match(error.stderr, message);
    assert.equal(error.code, 5);
    return true;
  });
}

test("a person signs the CLI in, and cannot approve their own rollout", async () => {
  const login = cluster.startCommand("login");
  let url;
  for await (const line of createInterface(login.child.stderr)) {
    url = line.match(/^Open (\S+) and confirm the code/)?.[1];
    if (url) {
      break;
    }
  }
  const page = await browser.newPage();
  await page.goto(url ?? (await login).stderr);
  await page.getByRole("button", { name: "Confirm" }).click();
  await submitUser(page, "alice");
  await page.getByText("The device is signed in.").waitFor();
  await page.close();
  assert.equal((await login).stdout, "Signed in as corp:alice@example.com (operator of main)\n");

  const stages = [{ percent: 10, require_approval: true }, { percent: 100 }];
  await cluster.startSpec({ name: "picker", model: "v2", stages });
  const loginFile = join(cluster.directory, ".koru/login.json");
  const session = JSON.parse(await readFile(loginFile, "utf8"));
  await writeFile(loginFile, JSON.stringify({ ...session, expires_at: "2000-01-01T00:00:00Z" }));
  // This command has the shortest class path.
  await cluster.runCommand("rollout", "status", "picker");
  assert.notEqual(JSON.parse(await readFile(loginFile, "utf8")).refresh_token, session.refresh_token);
  await assertRefused(
    cluster.runCommand("rollout", "approve", "picker"),
    /corp:alice@example.com.*it started this rollout/,
  );
  assert.deepEqual(await cluster.runCommand("logout"), { deleted: true });
});

test("a person signs the dashboard in from a link, stays signed in, and approves for another team", async () => {
  const page = await signInAtProvider("bob", "#picker");
  await page.getByText("corp:bob@example.com (operator, approver)").waitFor();
  assert.equal(page.url(), `${cluster.followerUrl}/#picker`);

  const refreshToken = await page.evaluate(() => {
    const renewal = JSON.parse(sessionStorage.getItem("koru.renewal"));
    sessionStorage.setItem("koru.renewal", JSON.stringify({ ...renewal, dueMillis: 0 }));
    return renewal.refreshToken;
  });
  await page.reload();
  await waitUntilPassing(async () =>
    assert.notEqual(
      await page.evaluate(() => JSON.parse(sessionStorage.getItem("koru.renewal")).refreshToken),
      refreshToken,
    ),
  );

  await page.getByRole("button", { name: "Approve stage" }).waitFor();
  assert.deepEqual(await page.locator("#actions button:visible").allTextContents(), ["Approve stage"]);
  await submitAction(page, "Approve stage", "reviewed");
  await page.locator("#timeline").getByText("reviewed").waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByRole("button", { name: "Continue with corp" }).waitFor();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
  await page.close();
});

test("each refused sign-in names its cause", async () => {
  const claims = { email: "alice@example.com", groups: ["main"] };
  const forgedKey = generateKeyPairSync("rsa", { modulusLength: 2048 }).privateKey;
  const submitJwt = (...jwtArguments) => signIn(browser, cluster.followerUrl, provider.signJwt(...jwtArguments));
  const openUnsolicitedResponse = async () => {
    const page = await browser.newPage();
    await page.goto(`${cluster.followerUrl}/?code=code&state=state`);
    return page;
  };
  for (const [openPage, cause] of [
    [() => submitJwt({ ...claims, exp: 1000 }), "the JWT expired at 1970-01-01T00:16:40Z"],
    [() => submitJwt(claims, forgedKey), "the JWT has an invalid signature"],
    [() => submitJwt({ ...claims, aud: "wiki" }), "the JWT has the audience [wiki], expected one of [koru, koru-ci]"],
    [() => signInAtProvider("eve"), "the JWT of 'corp:eve@example.com' matches no rule"],
    [() => signInAtProvider(""), "the provider answered access_denied"],
    [openUnsolicitedResponse, "the provider's response belongs to no sign-in of this tab"],
  ]) {
    const page = await openPage();
    await page.getByText(`Not signed in: ${cause}`).waitFor();
    await page.close();
  }
});

test("only the owner rolls back while the provider hangs, and the audit log names each person", async () => {
  const page = await signInAtProvider("alice", "#picker");
  await page.getByRole("button", { name: "Roll back" }).waitFor();
  provider.isHung = true;

  const workloadJwt = provider.signJwt({ aud: "koru-ci", email: "ci@example.com", repository: "acme/grasping" });
  await assertRefused(
    cluster.runCommand(
      "rollout",
      "rollback",
      "picker",
      "--token-file",
      await cluster.createFile("ci.token", workloadJwt),
    ),
    /'corp:ci@example.com' is limited to the components \[grasping\]/,
  );
  await submitAction(page, "Roll back", "collision");
  await page.locator("#timeline").getByText("collision").waitFor();

  const { items } = await cluster.runCommand("audit", "--action", "rollout");
  assert.deepEqual(
    items.filter(({ actor }) => actor !== "gate").map(({ actor, action }) => `${actor} ${action}`),
    [
      "corp:alice@example.com rollout.start",
      "corp:bob@example.com rollout.approve",
      "corp:alice@example.com rollout.rollback",
    ],
  );
});
