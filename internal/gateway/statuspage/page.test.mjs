import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createContext, runInContext } from "node:vm";

/** Loads the page's script with plain objects as elements, and returns a function that evaluates code in it. */
function loadPage() {
  const createElement = () => ({
    dataset: {}, children: [], classList: { toggle() {} }, addEventListener() {}, cloneNode() {},
    append(...children) { this.children.push(...children); },
  });
  const elements = {};
  const context = createContext({ document: { createElement, body: createElement(), getElementById: (id) => (elements[id] ??= createElement()) }, location: { host: "g.test:7400" }, setInterval() {} });
  runInContext(readFileSync(new URL("static/page.js", import.meta.url), "utf8"), context);
  runInContext("session = { nodes: [] }", context);
  return (code) => runInContext(code, context);
}

test("a rate that has decayed is 0", () => {
  assert.equal(loadPage()("[2.1e-19, 0.123, 1234].map(formatRate).join(' ')"), "0 0.12 1,234");
});

test("a slow response ends every health level but critical", () => {
  for (const [level, expected] of [["healthy", "Unknown"], ["critical", "Critical"]]) {
    const evaluate = loadPage();
    evaluate(`renderHealth(...HEALTH_STYLES.${level}); Object.assign(session, { level: "${level}", receivedAt: Date.now() - 9000 }); checkStatusAge()`);
    assert.equal(evaluate("getElement('health').textContent"), expected);
  }
});

test("the backlog of a repair is shown as an estimate", () => {
  const details = loadPage()("describeRepair({ backlog_bodies: 9, backlog_bytes: 900, bodies_per_second: 1, bytes_per_second: 100 })");
  assert.deepEqual([...details], ["warning", "about 900 B, at 100 B/s"]);
});

test("a running node in maintenance is up", () => {
  assert.match(JSON.stringify(loadPage()("createDomain('a', [{ role: 'control', state: 'up', is_in_maintenance: true }])")), /1 of 1 up/);
});

test("a removed node has no details", () => {
  const evaluate = loadPage();
  evaluate("selectedNodeName = 'g'; session.nodes = [{ name: 'g', state: 'up' }]; renderSelectedNode(); session.nodes = []; renderSelectedNode()");
  assert.equal(evaluate("getElement('node-detail').textContent"), "g is no longer in the cluster.");
});

test("a stopped node shows its maintenance", () => {
  const states = loadPage()("[true, false].flatMap((is_in_maintenance) => ['suspect', 'dead'].map((state) => getNodeState({ state, is_in_maintenance })))");
  assert.deepEqual([...states], ["stopped in maintenance", "stopped in maintenance", "suspect", "dead"]);
});

test("an error names the gateway", () => {
  const evaluate = loadPage();
  const renderMessage = () => evaluate("renderUnknownHealth('cause'); getElement('error').textContent");
  assert.match(renderMessage(), /from the gateway at g.test:7400: cause/);
  evaluate("session.nodes = [{ name: 'other', role: 'gateway', address: 'h.test:7400' }, { name: 'g', role: 'gateway', address: 'g.test:7400' }]");
  assert.match(renderMessage(), /from g \(g.test:7400\): cause/);
});
