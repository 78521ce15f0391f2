import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { test } from "node:test";

import { buildSync } from "esbuild";

import { createLink } from "../../examples/apps/signed_links.mjs";
import { browser } from "./browser.js";
import { createTenantWithClient, edge, origin } from "./cluster.js";

const edgeUrl = `http://${edge.api_address}`;
const [{ text: script }] = buildSync({
  stdin: { contents: 'export * from "./examples/apps/signed_links.mjs"; export * from "./clients/typescript/dist/src/index.js";', resolveDir: join(import.meta.dirname, "../..") },
  bundle: true, write: false, globalName: "app", logLevel: "error",
}).outputFiles;

/** Opens a page of a new origin, in which `app` has the example and the client. */
async function openApp(context) {
  const server = createServer((_, response) => response.setHeader("Content-Type", "text/html").end("<body>")).listen(0, "127.0.0.1");
  await once(server, "listening");
  const page = await browser.newPage();
  context.after(() => page.close().then(() => server.close()));
  const appOrigin = `http://127.0.0.1:${server.address().port}`;
  await page.goto(appOrigin);
  await page.addScriptTag({ content: script });
  return { page, appOrigin };
}

const uploadText = (page, link, text) => page.evaluate(([link, text]) => app.uploadFile(link, new File([text], "note", { type: "text/x-note" })), [link, text]);
const downloadText = (page, link) => page.evaluate(async (link) => (await fetch(link)).text(), link);

for (const [name, url] of [["a gateway", origin], ["an edge process", edgeUrl]]) {
  test(`a page uploads and downloads through links to ${name}`, async (context) => {
    const { page, appOrigin } = await openApp(context);
    const { client } = await createTenantWithClient({ allowed_origins: [appOrigin] });
    const key = "users/17/../né & co?.txt";
    const [uploadLink, downloadLink] = await Promise.all(["write", "read"].map((operation) => createLink(client, url, key, operation)));
    const etag = await uploadText(page, uploadLink, "first");
    const stored = await client.get(key);
    assert.deepEqual([etag, stored.contentType], [`"${stored.version}"`, "text/x-note"]);
    assert.equal(await downloadText(page, downloadLink), "first");
    await assert.rejects(uploadText(page, downloadLink, "second"), /lacks the operation write/);
    await assert.rejects(uploadText(page, uploadLink.replace("17", "18"), "second"), /but the scoped token has key/);
    await assert.rejects(uploadText(page, uploadLink, "x".repeat((5 << 20) + 1)), /max_bytes/);
    assert.equal(await client.getText(key), "first");
  });
}

test("a page of another tenant's origin can neither read nor write", async (context) => {
  const { page, appOrigin } = await openApp(context);
  await createTenantWithClient({ allowed_origins: [appOrigin] });
  const { client } = await createTenantWithClient({ allowed_origins: ["https://app.test"] });
  await client.put("key", "first");
  await assert.rejects(downloadText(page, await createLink(client, origin, "key", "read")), /Failed to fetch/);
  await assert.rejects(uploadText(page, await createLink(client, origin, "key", "write"), "second"), /Failed to fetch/);
  const { token } = await client.createScopedToken({ key: "key", operations: ["write"] });
  const sendWithHeader = ([origin, token]) => fetch(`${origin}/v1/keys/key`, { method: "PUT", body: "second", headers: { Authorization: `Bearer ${token}` } });
  await assert.rejects(page.evaluate(sendWithHeader, [origin, token]), /Failed to fetch/);
  assert.equal(await client.getText("key"), "first");
});

test("the client works in a page, with a token for a prefix", async (context) => {
  const { page, appOrigin } = await openApp(context);
  const { client } = await createTenantWithClient({ allowed_origins: [appOrigin] });
  const { token } = await client.createScopedToken({ prefix: "users/17/", operations: ["read", "write", "list"] });
  const results = await page.evaluate(async ([origin, token]) => {
    const own = new app.Client({ endpoints: [origin], token, retryTimeoutMs: 0 });
    const keys = ["users/17/a", "users/17/b", "users/17/c"];
    await Promise.all(keys.map((key) => own.put(key, key)));
    const refusal = await own.get("users/18/a").catch((error) => error.code);
    return [await Promise.all(keys.map((key) => own.getText(key))), (await own.listPage({ prefix: "users/17/" })).keys.length, refusal];
  }, [origin, token]);
  assert.deepEqual(results, [["users/17/a", "users/17/b", "users/17/c"], 3, "out_of_scope"]);
});

test("a stored page runs no script, has no origin and sends its link to nobody", async (context) => {
  const { page, appOrigin } = await openApp(context);
  const { client } = await createTenantWithClient();
  const script = '<script>document.documentElement.setAttribute("id", "executed")</script>';
  const contents = {
    "text/html": `<meta name="referrer" content="unsafe-url">${script}<img src="${appOrigin}/image">`,
    "image/svg+xml": `<svg xmlns="http://www.w3.org/2000/svg">${script}<image href="${appOrigin}/image" width="1" height="1"/></svg>`,
  };
  for (const [contentType, content] of Object.entries(contents)) {
    await client.put("page", content, { contentType });
    for (const url of [origin, edgeUrl]) {
      const imageRequest = page.waitForRequest(`${appOrigin}/image`);
      await page.goto(await createLink(client, url, "page", "read"));
      assert.deepEqual(await page.evaluate(() => [document.documentElement.id, globalThis.origin]), ["", "null"]);
      assert.equal((await (await imageRequest).allHeaders()).referer ?? "", "");
    }
  }
});
