import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";

import { browser } from "./browser.js";
import { adminToken, callAdmin, createTenant, getNative, origin, signalNode, startNode, waitForHealth } from "./cluster.js";

/** Opens the page. The test fails on a script error, a policy violation or the admin token in a URL. */
async function openPage(context, options = { viewport: { width: 1440, height: 900 } }) {
  const page = await browser.newPage(options);
  page.setDefaultTimeout(90_000);
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content.Security.Policy|Trusted/i.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => request.url().includes(adminToken) && problems.push("a URL contains the token"));
  context.after(async () => {
    await page.close();
    assert.deepEqual(problems, []);
  });
  await page.goto(`${origin}/status`);
  return page;
}

async function signIn(page, token) {
  await page.getByLabel("Admin token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
}

async function saveScreenshot(page, name, fullPage = true) {
  const directory = process.env.CERTKV_SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage });
}

const getFigure = (page, name) => page.getByRole("group", { name, exact: true }).locator("strong").textContent();

test("a wrong token or a tenant's shows no data", async (context) => {
  const page = await openPage(context);
  for (const [token, message] of [["wrong", "is not valid"], [(await createTenant()).token, "expected an admin token"]]) {
    await signIn(page, token);
    await page.getByRole("alert").getByText(message).waitFor();
    assert.equal(await page.locator(".node").count(), 0);
  }
  await saveScreenshot(page, "sign-in");
});

test("the page follows a node's failure and return", async (context) => {
  await waitForHealth();
  const page = await openPage(context);
  await signIn(page, adminToken);
  await page.getByText("Healthy").waitFor();
  assert.equal(await page.locator("#domains .node").count(), (await callAdmin("GET", "/status")).nodes.length);
  assert.match(await page.locator("#releases").textContent(), /^Releases: (?!unknown)\S+ on 13 nodes$/);
  await saveScreenshot(page, "healthy");

  signalNode("storage-2", "SIGKILL");
  await page.getByRole("button", { name: "storage-2: dead" }).hover();
  assert.match(await page.locator("#node-detail").textContent(), /^storage-2: storage, domain-2, .*dead/);
  assert.equal(await page.locator("#health").textContent(), "Degraded");
  assert.match(await page.getByLabel("Reasons").textContent(), /node storage-2 is dead/);
  await saveScreenshot(page, "dead-node");
  startNode("storage-2");
  await page.getByText("Healthy").waitFor();

  await page.route("**/v1/admin/status", (route) => route.abort());
  await page.getByText("The status cannot be read").waitFor();
  assert.equal(await page.locator("#health").textContent(), "Unknown");
});

test("a request that hangs ends the healthy state before it times out", async (context) => {
  await waitForHealth();
  const page = await openPage(context);
  await signIn(page, adminToken);
  await page.getByText("Healthy").waitFor();
  await page.route("**/v1/admin/status", () => {});
  await page.getByText("The status cannot be read").waitFor();
  assert.match(await page.getByRole("alert").textContent(), /has not answered yet/);
  assert.equal(await page.locator("#health").textContent(), "Unknown");
  await saveScreenshot(page, "hanging-request");
});

test("without a majority of control nodes, nothing unknown is shown as up or 0", async (context) => {
  await waitForHealth();
  const page = await openPage(context);
  await signIn(page, adminToken);
  const stoppedNames = ["control-0", "control-1", "control-2", "control-3"];
  for (const name of stoppedNames) signalNode(name, "SIGKILL");
  context.after(async () => {
    for (const name of stoppedNames) startNode(name);
    await waitForHealth();
  });
  await page.getByLabel("Reasons").getByText("2 of 6 control nodes answer").waitFor();
  await page.getByText("Critical", { exact: true }).waitFor();
  for (const name of stoppedNames) await page.getByRole("button", { name: `${name}: suspect` }).waitFor();
  assert.equal(await page.locator('#domains [data-state="up"]').count(), 2);
  assert.deepEqual(await page.locator("#figures strong").allTextContents(), Array(7).fill("unknown"));
  assert.equal(await page.locator("#groups").getByRole("cell", { name: "0", exact: true }).count(), 0);
  await saveScreenshot(page, "no-majority");
  await page.setViewportSize({ width: 390, height: 800 });
  await saveScreenshot(page, "no-majority-narrow");
});

test("a monitoring token shows the status with the busiest tenants", async (context) => {
  const tenant = await createTenant();
  await Promise.all(Array.from({ length: 200 }, async () => (await getNative(tenant, "absent")).text()));
  const page = await openPage(context);
  await signIn(page, (await callAdmin("POST", "/tokens", { read_only: true })).token);
  await page.locator("#tenants").getByRole("row", { name: `${tenant.name} 200 0 0` }).waitFor();
  await page.locator("#hot-keys").getByRole("row", { name: `${tenant.name} 200`, exact: true }).waitFor();
  await page.locator("#hot-keys").getByText("Only an admin token shows the keys.").waitFor();
  await saveScreenshot(page, "busiest-tenants");
});

test("rates under 1/s are not shown as 0", async (context) => {
  const page = await openPage(context);
  const status = await callAdmin("GET", "/status");
  const traffic = { ...status.traffic, reads_per_second: 0.3, writes_per_second: 0, errors_per_second: 0.04 };
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json: { ...status, traffic, unknown_fields: [] } }));
  await signIn(page, adminToken);
  assert.deepEqual(await Promise.all(["Reads/s", "Writes/s", "Errors/s"].map((name) => getFigure(page, name))), ["0.3", "0", "0.04"]);
});

test("a phone shows the details of a tapped node inside the viewport", async (context) => {
  const page = await openPage(context, { viewport: { width: 390, height: 664 }, isMobile: true, hasTouch: true });
  await signIn(page, adminToken);
  await page.getByRole("button", { name: "storage-0:" }).tap();
  const detail = await page.getByText(/^storage-0: storage, .*release /).boundingBox();
  assert.ok(detail.y >= 0 && detail.y + detail.height <= 665, `the details span y=${detail.y} to ${detail.y + detail.height}`);
  await saveScreenshot(page, "phone", false);
});

/** Returns the real status with 600 made-up storage nodes, of which one domain's are dead. */
async function buildLargeStatus() {
  const status = await callAdmin("GET", "/status");
  const states = { 7: "suspect", 128: "recovering", 249: "draining" };
  const storageNodes = Array.from({ length: 600 }, (_, index) => ({
    ...status.nodes.find((node) => node.role === "storage"),
    name: `storage-${index}`, domain: `domain-${index % 6}`, body_count: 3e6, body_bytes: 9e11,
    state: index % 6 === 4 ? "dead" : states[index] ?? "up", is_disk_failed: index === 360, is_in_maintenance: index === 59,
  }));
  return {
    ...status, nodes: [...storageNodes, ...status.nodes.filter((node) => node.role !== "storage")], missing_body_count: 1, tenant_count: 40_000,
    health: { level: "critical", reasons: ["1 bodies are missing", "<b>100 nodes</b> are dead"] }, unknown_fields: [],
    placement_groups: { total: 65_536, degraded: 32_811, unwritable: 0, moving: 4096 },
    repair: { backlog_bodies: 28e6, backlog_bytes: 7e12, bodies_per_second: 41_000, bytes_per_second: 1e10 },
    traffic: { reads_per_second: 301_200, writes_per_second: 19_870, errors_per_second: 0.5, read_p99_seconds: 0.0083, write_p99_seconds: 0.041 },
  };
}

test("600 nodes fit on one screen, and names and keys stay text", async (context) => {
  const page = await openPage(context);
  const [status, markup] = [await buildLargeStatus(), '<img src=x onerror="document.title=1"><b>key</b>'];
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json: status }));
  await page.route("**/v1/admin/missing", (route) => route.fulfill({ json: { keys: [{ tenant: "<b>shop</b>", key: markup, hash: "ab".repeat(32) }], is_truncated: true } }));
  await signIn(page, adminToken);
  await page.getByRole("cell", { name: markup }).waitFor();
  assert.equal(await page.locator("img, b").count(), 0);
  assert.equal(await page.locator('#domains [data-state="dead"]').count(), 100);
  const grid = await page.locator("#domains").boundingBox();
  assert.ok(grid.y + grid.height <= page.viewportSize().height, `the grid ends at y=${grid.y + grid.height}`);
  await saveScreenshot(page, "600-nodes");

  await page.emulateMedia({ colorScheme: "dark" });
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot(page, "600-nodes-narrow");
});

/** Signs in while the status reports one missing body, whose keys getKeys returns. */
async function signInWithMissingBody(page, getKeys) {
  const status = { ...(await callAdmin("GET", "/status")), missing_body_count: 1 };
  await page.route("**/v1/admin/status", (route) => route.fulfill({ json: status }));
  await page.route("**/v1/admin/missing", (route) => route.fulfill({ json: { keys: getKeys().map((key) => ({ tenant: "shop", key, hash: "ab" })) } }));
  await signIn(page, adminToken);
  await page.getByRole("cell", { name: getKeys()[0] }).waitFor();
}

test("signing out leaves nothing of the cluster in the document", async (context) => {
  const page = await openPage(context);
  const emptyDashboard = await page.locator("#dashboard").innerHTML();
  for (let count = 0; count < 2; count++) {
    await signInWithMissingBody(page, () => ["secret-key"]);
    await page.getByRole("button", { name: "storage-0:" }).click();
    await page.getByText(/^storage-0: storage, /).waitFor();
    await page.getByRole("button", { name: "Sign out" }).click();
    assert.equal(await page.locator("#dashboard").innerHTML(), emptyDashboard);
  }
});

test("the missing keys are listed again while the number of bodies stays the same", async (context) => {
  const page = await openPage(context);
  await page.clock.install();
  let keys = ["first-key"];
  await signInWithMissingBody(page, () => keys);
  keys = ["second-key"];
  await page.clock.fastForward("01:00:00");
  await page.getByRole("cell", { name: "second-key" }).waitFor();
  assert.equal(await page.getByRole("cell", { name: "first-key" }).count(), 0);
});
