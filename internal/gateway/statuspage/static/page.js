// Polls the admin API and renders it. All data enters the document as text nodes.

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
/** A status is shown as current for this long, whether or not the next request has ended. */
const MAX_STATUS_AGE_MS = 5000;
const MISSING_KEYS_INTERVAL_MS = 60_000;
const MISSING_KEYS_PAUSE_FACTOR = 10;
const UNKNOWN = "unknown";
const ROLES = ["storage", "control", "gateway"];
const HEALTH_STYLES = { healthy: ["good", "Healthy"], degraded: ["warning", "Degraded"], critical: ["critical", "Critical"] };
const STATE_SYMBOLS = { up: "", recovering: "R", draining: "D", maintenance: "M", "stopped in maintenance": "M", unknown: "?", suspect: "S", "disk failed": "!", dead: "×" };
const MAINTENANCE_STATES = { up: "maintenance", suspect: "stopped in maintenance", dead: "stopped in maintenance" };

const getElement = (id) => document.getElementById(id);
const compareNames = new Intl.Collator("en", { numeric: true }).compare;
const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;
const formatSmallRate = new Intl.NumberFormat("en", { maximumSignificantDigits: 2 }).format;
const formatRate = (perSecond) => (perSecond < 10 ? formatSmallRate : formatCount)(Math.round(perSecond * 100) / 100);

/** The signed-in state: the token, and the time, health level and nodes of the last status. */
const emptyDashboard = getElement("dashboard").cloneNode(true);
let session = null;
let selectedNodeName = null;

function formatBytes(byteCount) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(byteCount, 1)) / 10), 5);
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][exponent]}`;
}

function formatDuration(seconds) {
  if (seconds < 1) return `${(seconds * 1000).toFixed(1)} ms`;
  if (seconds < 120) return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  return seconds < 7200 ? `${(seconds / 60).toFixed(0)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

const sumField = (items, field) => items.reduce((sum, item) => sum + item[field], 0);

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** Leaves unchanged content in the document, so that a poll keeps the focus and text selection. */
function updateChildren(parent, children) {
  const isUnchanged = children.length === parent.children.length && children.every((child, index) => child.isEqualNode(parent.children[index]));
  if (isUnchanged) return;
  const focusedName = parent.contains(document.activeElement) && document.activeElement.dataset.name;
  parent.replaceChildren(...children);
  if (focusedName) parent.querySelector(`[data-name="${CSS.escape(focusedName)}"]`)?.focus({ preventScroll: true });
}

function renderTable(id, headings, rows, ...footnotes) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const table = createElement("table", {},
    createElement("thead", {}, createRow("th", headings)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", row))));
  getElement(id).hidden = rows.length + footnotes.length === 0;
  updateChildren(getElement(id).lastElementChild, [table, ...footnotes.map((text) => createElement("p", { className: "muted" }, text))]);
}

function getNodeState(node) {
  if (node.is_disk_failed && node.state !== "dead") return "disk failed";
  return (node.is_in_maintenance && MAINTENANCE_STATES[node.state]) || node.state;
}

function describeNode(node) {
  const facts = [node.role, node.domain, node.address, getNodeState(node), `release ${node.release || UNKNOWN}`];
  if (node.is_full) facts.push("full");
  if (node.is_in_maintenance && !getNodeState(node).endsWith("maintenance")) facts.push("in maintenance");
  if (node.role === "storage" && node.is_reporting) facts.push(`${formatCount(node.body_count)} bodies`, `${formatBytes(node.body_bytes)} stored`, `${formatBytes(node.free_bytes)} free`);
  if (node.role === "control") facts.push(`${node.replica_count} replicas`);
  return `${node.name}: ${facts.join(", ")}`;
}

function createStateCell(tag, state) {
  const cell = createElement(tag, { className: "node" }, STATE_SYMBOLS[state] ?? "");
  cell.dataset.state = state;
  return cell;
}

function createNodeCell(node) {
  const cell = createStateCell("button", getNodeState(node));
  cell.dataset.name = node.name;
  cell.title = cell.ariaLabel = `${node.name}: ${getNodeState(node)}`;
  return cell;
}

function createDomain(name, nodes) {
  const sections = ROLES.flatMap((role) => {
    const members = nodes.filter((node) => node.role === role);
    if (members.length === 0) return [];
    const upCount = members.filter((node) => ["up", "maintenance"].includes(getNodeState(node))).length;
    const stored = role === "storage" && members.every((node) => node.is_reporting) ? `, ${formatBytes(sumField(members, "body_bytes"))}` : "";
    const summary = members.some((node) => node.state === UNKNOWN) ? UNKNOWN : `${upCount} of ${members.length} up${stored}`;
    return [
      createElement("div", { className: "role" }, `${role}: ${summary}`),
      createElement("div", { className: "cells" }, ...members.map(createNodeCell)),
    ];
  });
  return createElement("div", { className: "domain" }, createElement("h3", {}, name), ...sections);
}

function renderNodes(nodes) {
  const domains = [...Map.groupBy(nodes, (node) => node.domain)].sort(([a], [b]) => compareNames(a, b));
  updateChildren(getElement("domains"), domains.map(([name, members]) => createDomain(name, members)));
  const byState = Map.groupBy(nodes, getNodeState);
  updateChildren(getElement("legend"), Object.keys(STATE_SYMBOLS).filter((state) => byState.has(state))
    .map((state) => createElement("span", {}, createStateCell("span", state), `${state} ${byState.get(state).length}`)));
  renderTable("attention", ["Node", "Role", "Domain", "State", "Address"],
    nodes.filter((node) => getNodeState(node) !== "up").map((node) => [node.name, node.role, node.domain, getNodeState(node), node.address]));
  const releases = [...Map.groupBy(nodes, (node) => node.release || UNKNOWN)].map(([release, members]) => `${release} on ${members.length} nodes`);
  getElement("releases").textContent = `Releases: ${releases.join(", ")}`;
  renderSelectedNode();
}

function renderSelectedNode() {
  const node = session?.nodes.find(({ name }) => name === selectedNodeName);
  if (node) Object.assign(getElement("node-detail"), { className: "selected", textContent: describeNode(node) });
  else if (selectedNodeName) Object.assign(getElement("node-detail"), { className: "muted", textContent: `${selectedNodeName} is no longer in the cluster.` });
}

function createFigure(label, isKnown, value, severity, ...details) {
  return createElement("div", { className: "panel", role: "group", ariaLabel: label },
    createElement("span", { className: "muted" }, label),
    createElement("strong", { className: isKnown ? severity : "muted" }, isKnown ? value : UNKNOWN),
    createElement("span", { className: "muted" }, ...(isKnown ? details : [])));
}

/** Returns the severity and the details of the repair figure. The backlog omits the groups that await their pass, so it predicts no end. */
function describeRepair(repair) {
  const rate = `${formatBytes(repair.bytes_per_second)}/s`;
  return repair.backlog_bodies === 0 ? ["", rate] : ["warning", `about ${formatBytes(repair.backlog_bytes)}, at ${rate}`];
}

function renderFigures(status) {
  const { placement_groups: placement, traffic, repair } = status;
  const indexGroups = status.groups.filter((group) => group.kind === "index");
  const formatP99 = (seconds) => `p99 ${seconds ? formatDuration(seconds) : "–"}`;
  const isKnown = (field) => !status.unknown_fields?.includes(field);
  updateChildren(getElement("figures"), [
    createFigure("Reads/s", isKnown("traffic"), formatRate(traffic.reads_per_second), "", formatP99(traffic.read_p99_seconds)),
    createFigure("Writes/s", isKnown("traffic"), formatRate(traffic.writes_per_second), "", formatP99(traffic.write_p99_seconds)),
    createFigure("Errors/s", isKnown("traffic"), formatRate(traffic.errors_per_second), traffic.errors_per_second ? "warning" : "", "5xx responses"),
    createFigure("Keys", indexGroups.every((group) => group.leader), formatCount(sumField(indexGroups, "key_count")), "",
      `${formatBytes(sumField(indexGroups, "value_bytes"))}, tenants: ${formatCount(status.tenant_count)}`),
    createFigure("Degraded placement", isKnown("placement_groups"), formatCount(placement.degraded), placement.unwritable ? "critical" : placement.degraded ? "warning" : "",
      `of ${formatCount(placement.total)} groups`, createElement("div", {}, `${formatCount(placement.unwritable)}\u00a0unwritable, ${formatCount(placement.moving)}\u00a0moving`)),
    createFigure("Bodies to repair", isKnown("repair"), formatCount(repair.backlog_bodies), ...describeRepair(repair)),
    createFigure("Missing bodies", isKnown("missing_body_count"), `${placement.unconfirmed ? "≥\u00a0" : ""}${formatCount(status.missing_body_count)}`,
      status.missing_body_count || placement.unreadable ? "critical" : "", "on no reachable node"),
  ]);
}

function renderHealth(className, textContent) {
  Object.assign(getElement("health"), { className, textContent });
}

function renderStatus(status) {
  session.nodes = status.nodes.toSorted((a, b) => compareNames(a.name, b.name));
  const { level, reasons } = status.health;
  session.level = level;
  renderHealth(...HEALTH_STYLES[level]);
  getElement("reasons").hidden = reasons.length === 0;
  updateChildren(getElement("reasons"), reasons.map((reason) => createElement("li", {}, reason)));
  getElement("updated").textContent = `epoch ${status.epoch}, updated ${new Date().toLocaleTimeString()}`;
  renderFigures(status);
  renderNodes(session.nodes);
  renderTable("groups", ["Group", "Leader", "Voters", "Keys", "Reads/s", "Writes/s"], status.groups.map((group) => [
    `${group.kind} ${group.id}`,
    group.leader || createElement("strong", { className: "critical" }, "none"),
    (group.voters ?? []).join(", "),
    ...[formatCount(group.key_count), formatRate(group.reads_per_second), formatRate(group.writes_per_second)].map((text) => (group.leader ? text : UNKNOWN)),
  ]));
  renderTable("tenants", ["Tenant", "Reads", "Writes", "Lists", "Received", "Sent"], (status.busiest_tenants ?? []).map(({ name, requests }) => [
    name, ...[requests.read_count, requests.write_count, requests.list_count].map(formatCount), ...[requests.received_bytes, requests.sent_bytes].map(formatBytes),
  ]));
  renderTable("refusals", ["Tenant", "Status", "Requests"], (status.refused_tenants ?? []).flatMap(({ name, refusal_counts: counts }) =>
    Object.entries(counts).map(([code, count]) => [name, code, formatCount(count)])));
  const hotKeys = status.hot_keys ?? [];
  renderTable("hot-keys", ["Tenant", "Requests", "Key"], hotKeys.map(({ tenant, key, request_count: count }) => [tenant, formatCount(count), key ?? ""]),
    ...(hotKeys.some(({ key }) => !key) ? ["Only an admin token shows the keys."] : []));
}

/** Finding the keys is a scan, so it is repeated only when the number of missing bodies changes, or after a pause that grows with its duration. */
async function refreshMissingKeys(current, bodyCount) {
  const startedAt = performance.now();
  if ((bodyCount === current.missingBodyCount && startedAt < current.missingKeysExpireAt) || current.isListingKeys) return;
  Object.assign(current, { missingBodyCount: bodyCount, isListingKeys: true });
  let rows = [];
  let footnotes = [];
  try {
    const missing = bodyCount ? await fetchAdmin(current, "missing") : {};
    rows = (missing.keys ?? []).map(({ tenant, key, hash }) => [tenant, key, hash]);
    if (missing.is_truncated) footnotes = ["More keys are affected than are listed."];
  } catch (error) {
    if (error.status !== 403) current.missingBodyCount = null; // A monitoring token never gets keys.
    footnotes = [`The keys cannot be listed: ${error.message}`];
  }
  current.isListingKeys = false;
  current.missingKeysExpireAt = startedAt + Math.max(MISSING_KEYS_INTERVAL_MS, MISSING_KEYS_PAUSE_FACTOR * (performance.now() - startedAt));
  if (session === current) renderMissingKeys(rows, ...footnotes);
}

function renderMissingKeys(rows, ...footnotes) {
  renderTable("missing", ["Tenant", "Key", "Hash"], rows, ...footnotes);
}

async function fetchAdmin({ token }, path) {
  const response = await fetch(`/v1/admin/${path}`, {
    headers: { Authorization: `Bearer ${token}` }, cache: "no-store", signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const content = await response.json().catch(() => null);
  if (response.ok && content) return content;
  throw Object.assign(new Error(content?.error?.message ?? `the response has status ${response.status}`), { status: response.status });
}

function renderError(message) {
  Object.assign(getElement("error"), { hidden: !message, textContent: message });
  getElement("dashboard").classList.toggle("outdated", Boolean(message));
}

/** The page asks only the address that served it, which may be a load balancer's. */
function describeGateway() {
  const gateway = session.nodes.find(({ role, address }) => role === "gateway" && address === location.host);
  return gateway ? `${gateway.name} (${location.host})` : `the gateway at ${location.host}`;
}

function renderUnknownHealth(cause) {
  session.receivedAt = null;
  renderHealth("critical", "Unknown");
  renderError(`The status cannot be read from ${describeGateway()}: ${cause}`);
}

function checkStatusAge() {
  if (session?.level === "critical") return; // Its requests wait for silent nodes. If one fails or times out, the health becomes unknown.
  if (session?.receivedAt && Math.abs(Date.now() - session.receivedAt) > MAX_STATUS_AGE_MS) renderUnknownHealth("it has not answered yet");
}

function showDashboard(isVisible) {
  getElement("dashboard").hidden = getElement("sign-out").hidden = !isVisible;
  getElement("sign-in").hidden = isVisible;
}

function signOut(message) {
  session = selectedNodeName = null;
  getElement("dashboard").replaceWith(emptyDashboard.cloneNode(true)); // The next user may not be allowed to see its content.
  showDashboard(false);
  renderHealth("", "");
  getElement("updated").textContent = "";
  renderError(message);
}

async function pollStatus(current) {
  while (session === current) {
    try {
      const status = await fetchAdmin(current, "status");
      if (session !== current) return;
      current.receivedAt = Date.now();
      renderError("");
      renderStatus(status);
      showDashboard(true);
      refreshMissingKeys(current, status.missing_body_count);
    } catch (error) {
      if (session !== current) return;
      if (error.status === 401 || error.status === 403) return signOut(`The token was refused: ${error.message}`);
      renderUnknownHealth(error.status ? error.message : `it does not answer (${error.message}). Other gateways serve this page too.`);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  session = { token: getElement("token").value.trim(), receivedAt: Date.now(), nodes: [], missingBodyCount: null };
  getElement("token").value = "";
  pollStatus(session);
});
setInterval(checkStatusAge, 250);
getElement("sign-out").addEventListener("click", () => signOut(""));
for (const type of ["mouseover", "focusin", "click"]) {
  document.body.addEventListener(type, ({ target }) => {
    selectedNodeName = target.dataset.name ?? selectedNodeName;
    renderSelectedNode();
  });
}
