// Each module of examples/apps has a test file of its own, example-NAME.test.js.
import assert from "node:assert/strict";
import { existsSync, readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";

const repository = join(import.meta.dirname, "../..");

test("the docs show each example as it is, and each has a test", () => {
  const page = readFileSync(join(repository, "docs/examples.md"), "utf8");
  for (const name of readdirSync(join(repository, "examples/apps"))) {
    assert.ok(page.includes(readFileSync(join(repository, "examples/apps", name), "utf8")), `docs/examples.md differs from ${name}`);
    assert.ok(existsSync(join(import.meta.dirname, `example-${name.replace(/\.mjs$/, "").replaceAll("_", "-")}.test.js`)), `${name} has no test`);
  }
});
