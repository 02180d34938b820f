// Renders status.json. Values from the cluster are inserted as text nodes only.

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_LENGTH = 60;
const ZONE_COLORS = ["#7b8fe0", "#c987cf", "#55b3c2", "#b5a06a", "#8d99a6"];
const RANGE_SEVERITIES = { serving: "ok", moving: "changing", "under-replicated": "warning", unavailable: "failed" };
const SEVERITIES = {
  ...RANGE_SEVERITIES,
  healthy: "ok",
  up: "ok",
  leader: "ok",
  draining: "changing",
  drained: "changing",
  replaced: "changing",
  degraded: "warning",
  down: "failed",
  "partly unavailable": "failed",
};

/** Recent quorum round trips in milliseconds, by zone name. */
const roundTripHistories = new Map();

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createBadge(state) {
  return createElement("span", `badge ${SEVERITIES[state]}`, state);
}

function formatCount(count) {
  return count.toLocaleString("en");
}

function formatBytes(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(byteCount || 1) / 10));
  const unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent];
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${unit}`;
}

function formatUsage(usedBytes, totalBytes) {
  if (totalBytes) return `${formatBytes(usedBytes)} of ${formatBytes(totalBytes)}`;
  return usedBytes ? formatBytes(usedBytes) : "–";
}

function formatMilliseconds(milliseconds) {
  return milliseconds ? `${milliseconds.toFixed(2)} ms` : "–";
}

function describeBackup(backup) {
  if (!backup) return " No backup has been made.";
  const ageSeconds = Math.max(0, Math.round((Date.now() - backup.restorable_time_ms) / 1000));
  const age = ageSeconds < 120 ? `${ageSeconds} s` : `${formatCount(Math.round(ageSeconds / 60))} min`;
  return ` The ${backup.is_continuous ? "continuous" : "last"} backup has all writes until ${age} ago.`;
}

function describeVersion({ cluster_version, upgrade }) {
  const version = ` The cluster version is ${cluster_version}`;
  if (!upgrade) return `${version}.`;
  const count = upgrade.outdated_processes.length;
  const state = count ? `${formatCount(count)} processes have yet to support` : "all nodes support";
  return `${version}; ${state} version ${upgrade.target_version}.`;
}

function fillSection(id, children) {
  const element = document.getElementById(id);
  element.replaceChildren(...children);
  element.closest("section").hidden = children.length === 0;
}

function renderTable(id, rows, columns) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  const body = rows.map((row) => createRow("td", Object.values(columns).map((getCell) => getCell(row))));
  fillSection(id, rows.length ? [createRow("th", Object.keys(columns)), ...body] : []);
}

function createChart(values) {
  const [chart, line] = ["svg", "polyline"].map((tag) => document.createElementNS("http://www.w3.org/2000/svg", tag));
  const maximum = Math.max(1, ...values);
  const offset = HISTORY_LENGTH - values.length;
  line.setAttribute("points", values.map((value, index) => `${offset + index},${1 - value / maximum}`).join(" "));
  chart.setAttribute("viewBox", `0 0 ${HISTORY_LENGTH - 1} 1`);
  chart.setAttribute("preserveAspectRatio", "none");
  chart.append(line);
  return [chart, createElement("p", "muted", `Last minute, 0 to ${formatMilliseconds(maximum)}`)];
}

/** Leaves out the nodes that the cluster no longer needs, which may have stopped. */
function formatUpCount(nodes) {
  const neededNodes = nodes.filter((node) => !["drained", "replaced"].includes(node.state));
  return `${neededNodes.filter((node) => node.state !== "down").length}/${neededNodes.length}`;
}

function createZoneCard(status, zone, color) {
  const [computeNodes, storageNodes] = [status.compute_nodes, status.storage_nodes].map((nodes) =>
    nodes.filter((node) => node.zone === zone),
  );
  const findMaximum = (field) => Math.max(0, ...computeNodes.map((node) => node[field]));
  const roundTrip = findMaximum("quorum_round_trip_ms");
  const history = [...(roundTripHistories.get(zone) ?? []), roundTrip].slice(-HISTORY_LENGTH);
  roundTripHistories.set(zone, history);
  const card = createElement(
    "article",
    "",
    createElement("h3", "", `Zone ${zone}`),
    createElement("p", "", `Up: ${formatUpCount(computeNodes)} compute, ${formatUpCount(storageNodes)} storage`),
    createElement("p", "", `Commit latency: ${formatMilliseconds(findMaximum("commit_latency_ms"))}`),
    createElement("p", "", `Commit latency p99: ${formatMilliseconds(findMaximum("commit_latency_p99_ms"))}`),
    createElement("p", "", `Quorum round trip: ${formatMilliseconds(roundTrip)}`),
    ...createChart(history),
  );
  card.style.setProperty("--zone", color);
  return card;
}

function classifyRange(range) {
  if (range.state.startsWith("without_")) return "unavailable";
  if (range.state === "claiming" || range.handoff_target || range.learner) return "moving";
  return range.reachable_replica_count < range.replicas.length ? "under-replicated" : "serving";
}

function renderSlotMap(status, zoneColors) {
  const owners = new Map(status.compute_nodes.map((node) => [node.id, node]));
  const segments = status.ranges.map((range) => {
    const [owner, state] = [owners.get(range.owner), classifyRange(range)];
    const slotCount = range.last_slot - range.first_slot + 1;
    const segment = createElement("div", SEVERITIES[state]);
    // A separator would cover a narrow segment.
    segment.classList.toggle("wide", slotCount >= 100);
    segment.title = `Slots ${range.first_slot}-${range.last_slot}: ${state}, owner ${owner.address}, replicas ${range.replicas.join(", ")}`;
    segment.style.flexGrow = slotCount;
    segment.style.setProperty("--zone", zoneColors.get(owner.zone));
    return segment;
  });
  fillSection("slot-map", segments);
}

function renderCondition(condition) {
  const badge = document.getElementById("condition");
  badge.className = `badge ${SEVERITIES[condition] ?? ""}`;
  // Screen readers announce every assignment.
  if (badge.textContent !== condition) badge.textContent = condition;
  document.title = `Tercet: ${condition}`;
}

function renderStatus(status) {
  const operationRate = status.compute_nodes.reduce((sum, node) => sum + node.operations_per_second, 0);
  document.getElementById("summary").textContent =
    `Cluster ${status.cluster_id} serves ${formatCount(status.slot_counts.serving)} of 16,384 slots at ${formatCount(operationRate)} ops/s.` +
    (status.write_refusal ? ` ${status.write_refusal}` : "") +
    (status.are_moves_frozen ? " Moves are frozen." : "") +
    describeVersion(status) +
    describeBackup(status.backup);
  renderCondition(status.condition);
  for (const id of ["problems", "activities"]) {
    fillSection(id, status[id].map((text) => createElement("li", "", text)));
  }

  const zones = [...new Set([...status.compute_nodes, ...status.storage_nodes].map((node) => node.zone))].sort();
  const zoneColors = new Map(zones.map((zone, index) => [zone, ZONE_COLORS[index % ZONE_COLORS.length]]));
  fillSection("zones", zones.map((zone) => createZoneCard(status, zone, zoneColors.get(zone))));
  renderSlotMap(status, zoneColors);

  const nodeColumns = {
    Address: (node) => node.address,
    Zone: (node) => node.zone,
    State: (node) => createBadge(node.address === status.leader_address ? "leader" : node.state),
  };
  const slotColumns = { ...nodeColumns, ID: (node) => node.id, Slots: (node) => formatCount(node.slot_count) };
  renderTable("compute-nodes", status.compute_nodes, {
    ...slotColumns,
    "Ops/s": (node) => formatCount(node.operations_per_second),
    Memory: (node) => formatUsage(node.used_memory_bytes, node.max_memory_bytes),
    "Round trip": (node) => formatMilliseconds(node.quorum_round_trip_ms),
    Commit: (node) => formatMilliseconds(node.commit_latency_ms),
    "Commit p99": (node) => formatMilliseconds(node.commit_latency_p99_ms),
  });
  renderTable("storage-nodes", status.storage_nodes, {
    ...slotColumns,
    "Lagging slots": (node) => formatCount(node.lagging_slot_count),
    Disk: (node) => formatUsage(node.disk_used_bytes, node.disk_total_bytes),
    "Round trip": (node) => formatMilliseconds(node.round_trip_ms),
    "WAL write": (node) => formatMilliseconds(node.wal_write_ms),
  });
  renderTable("controllers", status.controllers, { ...nodeColumns, "Log lag": (node) => node.lag_entry_count });
  renderTable("hot-slots", status.hot_slots, {
    Slot: (load) => load.slot,
    "Ops/s": (load) => formatCount(load.operations_per_second),
    Memory: (load) => formatBytes(load.memory_bytes),
  });
}

async function refreshStatus() {
  const errorElement = document.getElementById("error");
  try {
    const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(await response.text());
    renderStatus(await response.json());
    errorElement.hidden = true;
  } catch (error) {
    renderCondition("unknown");
    errorElement.textContent = `Cannot get the status: ${error.message}. Retrying.`;
    errorElement.hidden = false;
  }
  document.querySelector("main").classList.toggle("stale", !errorElement.hidden);
  setTimeout(refreshStatus, REFRESH_INTERVAL_MS);
}

document.getElementById("legend").append(...Object.keys(RANGE_SEVERITIES).map(createBadge));
refreshStatus();
