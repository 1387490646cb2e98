// The origin's view of its swarm. Every value becomes a text node, because URLs and errors come from other machines.
import { createElement, findElement, formatBytes, formatCount, formatShare, renderDefinitions, renderTable, setColor } from "./elements.js";

const refreshIntervalMs = 10_000;
const hourMs = 3_600_000;
const maxColumnCount = 100;
const period = new URLSearchParams(location.search).get("since") ?? "7d";
const verdicts = { ok: "The swarm is healthy", warning: "The swarm works, with warnings", failure: "The origin cannot publish" };
const downloadParts = [
  { field: "bytes_from_servers", label: "From servers", color: "var(--mirrors)" },
  { field: "bytes_from_peers", label: "From peers", color: "var(--peers)" },
  { field: "bytes_saved_with_deltas", label: "Saved with deltas", color: "var(--uploaded)" },
];

let refreshTimeMs = -Infinity;

const formatTime = (time) => new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
const formatOffload = (offload) => (offload === null ? "–" : `${(100 * offload).toFixed(1)}%`);

function formatSeconds(seconds) {
  if (seconds === null) return "–";
  const [unit, length] = [["d", 86400], ["h", 3600], ["min", 60]].find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Number((seconds / length).toPrecision(2))} ${unit}`;
}

function createWithClass(className, tagName, ...children) {
  return Object.assign(createElement(tagName, ...children), { className });
}

function setShare(element, share) {
  element.style.setProperty("--share", `${100 * share}%`);
  return element;
}

function renderHealth({ health, findings }) {
  findElement("#health").className = `report ${health}`;
  findElement("#health h2").textContent = verdicts[health];
  findElement("#health ul").replaceChildren(
    ...findings
      .filter(({ severity }) => severity !== "ok")
      .map(({ check, severity, message, fix }) => createWithClass(severity, "li", `${check}: ${message}`, createElement("small", `Fix: ${fix}`))),
  );
}

function renderSummary(report) {
  const annotate = (text, note) => createElement("span", text, createElement("small", note));
  const describe = ({ sample_count, median, p99 }, format) => (sample_count > 0 ? annotate(format(median), `median; p99 ${format(p99)}`) : "–");
  const excluded = report.excluded_bytes > 0 ? `; ${formatBytes(report.excluded_bytes)} excluded` : "";
  renderDefinitions("#summary", [
    ["Offload", annotate(formatOffload(report.offload), "not sent by any server")],
    ...downloadParts.map(({ field, label }) => [label, formatBytes(report[field])]),
    ["Online machines", annotate(formatCount(report.online_peer_count), `${formatCount(report.reporting_peer_count)} of them send figures`)],
    ["Packages delivered", annotate(formatBytes(report.package_bytes), `to clients${excluded}`)],
    ["Wait for packages", describe(report.wait_seconds, formatSeconds)],
    ["Daily upload per machine", describe(report.daily_upload_bytes, formatBytes)],
  ]);
}

function renderOffload({ since, hours }) {
  const startMs = Date.parse(since);
  const endMs = Math.max(Date.now(), ...hours.map(({ start }) => Date.parse(start)));
  const hourCount = Math.floor((endMs - startMs) / hourMs) + 1;
  const columnHours = [1, 2, 4, 8, 24, 168].find((length) => hourCount / length <= maxColumnCount) ?? Math.ceil(hourCount / maxColumnCount);
  const columns = Array.from({ length: Math.ceil(hourCount / columnHours) }, () => downloadParts.map(() => 0));
  for (const hour of hours) {
    const column = columns[Math.floor((Date.parse(hour.start) - startMs) / hourMs / columnHours)];
    downloadParts.forEach(({ field }, partIndex) => (column[partIndex] += hour[field]));
  }
  const sumColumn = (column) => column.reduce((sum, byteCount) => sum + byteCount);
  const maxBytes = Math.max(1, ...columns.map(sumColumn));
  findElement("#offload small").textContent = `${columnHours} h for each column, 0 to ${formatBytes(maxBytes)}`;
  findElement("#offload .columns").replaceChildren(
    ...columns.map((column, columnIndex) => {
      const element = createElement("div");
      if (sumColumn(column) === 0) return element;
      const offload = 1 - column[0] / sumColumn(column);
      element.title = `${formatTime(startMs + columnIndex * columnHours * hourMs)}: ${formatBytes(sumColumn(column))}, offload ${formatOffload(offload)}`;
      element.append(
        ...column.map((byteCount, partIndex) => setShare(setColor(createElement("div"), downloadParts[partIndex].color), byteCount / maxBytes)),
        setShare(createElement("span"), offload),
      );
      return element;
    }),
  );
  findElement("#offload .axis").replaceChildren(createElement("span", formatTime(startMs)), createElement("span", "now"));
  findElement("#offload .legend").replaceChildren(
    ...[...downloadParts, { label: "Offload, 0 to 100%", color: "var(--text)" }].map(({ label, color }) => setColor(createElement("span", label), color)),
  );
}

function renderPublishes({ publishes, online_peer_count }) {
  renderTable(
    "#publishes",
    ["Generation", "Published", "New bytes", "Online machines that have reached it", "50% after", "99% after"],
    publishes.map((publish) => [
      publish.generation,
      formatTime(publish.time),
      formatBytes(publish.added_bytes),
      `${formatCount(publish.peer_count)} (${formatShare(publish.peer_count, online_peer_count)})`,
      formatSeconds(publish.median_seconds),
      formatSeconds(publish.p99_seconds),
    ]),
  );
}

function renderServers({ origin_url, trackers, replicas, mirrors, server_bytes_by_url = {} }) {
  const bytesByURL = new Map(Object.entries(server_bytes_by_url));
  const takeBytes = (url) => {
    const byteCount = bytesByURL.get(url) ?? 0;
    bytesByURL.delete(url);
    return formatBytes(byteCount);
  };
  const createState = (problem, text) => createWithClass(problem ? "warning" : "ok", "span", problem || text);
  const describeLag = (mirror) => mirror.missing_publish_count > 0 && `lags by ${formatSeconds(mirror.lag_seconds)}, at generation ${mirror.generation}`;
  const rows = [
    ["Origin", origin_url, createState("", "running"), takeBytes(origin_url)],
    ...trackers.map((tracker) => [
      tracker.voting ? "Voting tracker" : "Tracker",
      tracker.address,
      createState(tracker.error, `${formatCount(tracker.peer_count)} online`),
      "",
    ]),
    ...replicas.map((replica) => [
      "Replica",
      replica.address,
      createState(!replica.complete && (replica.error || `catching up, ${formatBytes(replica.remaining_bytes)} remain`), "complete"),
      takeBytes(replica.url),
    ]),
    ...mirrors.map((mirror) => ["Mirror", mirror.url, createState(mirror.error || describeLag(mirror), "current"), takeBytes(mirror.url)]),
  ];
  for (const [url, byteCount] of bytesByURL) rows.push(["Other", url === "other" ? "exporting mirrors, in sessions" : url, "", formatBytes(byteCount)]);
  renderTable("#servers", ["Role", "Address", "State", "Sent to machines"], rows);
}

/** Fetches and shows the report, unless the previous call has just done so. */
export async function refreshReport() {
  if (performance.now() - refreshTimeMs < refreshIntervalMs) return;
  const response = await fetch(`report.json?since=${encodeURIComponent(period)}`);
  if (!response.ok) throw new Error(await response.text());
  const report = await response.json();
  for (const element of document.querySelectorAll(".report")) element.hidden = false;
  for (const link of document.querySelectorAll("#periods a")) link.ariaCurrent = link.search === `?since=${period}` ? "page" : null;
  for (const render of [renderHealth, renderSummary, renderOffload, renderPublishes, renderServers]) render(report);
  refreshTimeMs = performance.now();
}
