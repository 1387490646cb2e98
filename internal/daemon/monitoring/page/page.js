import { createElement, findElement, formatBytes, formatCount, formatShare, renderBars, renderDefinitions, renderTable, setColor, sumValues } from "./elements.js";
import { refreshReport } from "./report.js";

const refreshIntervalMs = 2000;
const maxSampleCount = 61;
const maxGenerationRowCount = 8;

const downloadCounters = [
  { field: "bytes_from_peers", label: "Peers", color: "var(--peers)" },
  { field: "bytes_from_mirrors", label: "Mirrors", color: "var(--mirrors)" },
  { field: "bytes_from_origin", label: "Origin", color: "var(--origin)" },
];
const uploadCounter = { field: "bytes_uploaded", label: "Upload", color: "var(--uploaded)" };

/** The latest statuses, oldest first, each with its time in seconds. */
const samples = [];

function formatField(name, value) {
  if (typeof value === "boolean") return value ? "yes" : "no";
  if (typeof value === "number") return /^bytes_|_(bytes|size)$/.test(name) ? formatBytes(value) : String(value);
  if (name.endsWith("_time")) return Date.parse(value) > 0 ? new Date(value).toLocaleString() : "never";
  return value;
}

function renderGenerations(peersByGeneration) {
  const rows = Object.entries(peersByGeneration)
    .sort(([first], [second]) => second - first)
    .map(([label, value]) => ({ label, value, color: "var(--uploaded)" }));
  if (rows.length > maxGenerationRowCount) {
    const value = sumValues(rows.splice(maxGenerationRowCount - 1));
    rows.push({ label: "Older", value, color: "var(--secondary-text)" });
  }
  renderBars("#generations", rows, formatCount);
}

/** Returns the bytes per second between consecutive samples. A restart resets the counter. */
function computeRates(field) {
  return samples.slice(1).map(({ status, time }, i) => Math.max(0, status[field] - samples[i].status[field]) / (time - samples[i].time));
}

function renderRates(counters) {
  const series = counters.map((counter) => ({ ...counter, rates: computeRates(counter.field) }));
  const maxRate = Math.max(1000, ...series.flatMap(({ rates }) => rates));
  findElement("#rates").hidden = series.length === 0;
  findElement("#rate-scale").textContent = `last 2 minutes, 0 to ${formatBytes(maxRate)}/s`;
  findElement("#rates svg").replaceChildren(
    ...series.map(({ rates, color }) => {
      const line = document.createElementNS("http://www.w3.org/2000/svg", "polyline");
      const points = rates.map((rate, i) => [100 - (100 * (rates.length - 1 - i)) / (maxSampleCount - 2), 100 - (100 * rate) / maxRate]);
      line.setAttribute("points", points.join(" "));
      return setColor(line, color);
    }),
  );
  findElement("#rates .legend").replaceChildren(
    ...series.map(({ label, rates, color }) => setColor(createElement("span", `${label} ${formatBytes(rates.at(-1) ?? 0)}/s`), color)),
  );
}

function renderStatus(status) {
  document.title = `pkgswarm ${status.role}`;
  findElement("#role").textContent = status.role;
  const isReported = ({ field }) => field in status;
  const sources = downloadCounters.filter(isReported).map((counter) => ({ ...counter, value: status[counter.field] }));

  const summary = [["Generation", status.generation]];
  if ("peer_count" in status) summary.push(["Connected peers", formatCount(status.peer_count)]);
  if (sources.length > 0) {
    summary.push(["Mirror bytes saved", formatBytes(status.bytes_from_peers + (status.bytes_saved_with_deltas ?? 0))]);
    summary.push(["Share from peers", formatShare(status.bytes_from_peers, sumValues(sources))]);
  }
  if (status.bytes_saved_with_deltas > 0) summary.push(["Saved with deltas", formatBytes(status.bytes_saved_with_deltas)]);
  if (isReported(uploadCounter)) summary.push(["Uploaded", formatBytes(status.bytes_uploaded)]);
  if (status.role !== "origin") renderDefinitions("#summary", summary);

  renderBars("#sources", sources, formatBytes);
  renderGenerations(status.peers_by_generation ?? {});
  // Peers report to a tracker once a minute, which is too coarse for rates.
  renderRates(status.role === "tracker" ? [] : [...downloadCounters, uploadCounter].filter(isReported));
  renderDefinitions(
    "#details dl",
    Object.entries(status)
      .filter(([, value]) => typeof value !== "object" && value !== "")
      .map(([name, value]) => [name[0].toUpperCase() + name.slice(1).replaceAll("_", " "), formatField(name, value)]),
  );
}

/** Only the gateway has the recent packages, and only for this machine's users. */
async function refreshRecentPackages() {
  const response = await fetch("recent.json");
  const deliveries = response.ok ? await response.json() : [];
  renderTable(
    "#recent",
    ["File", "Size", "Delivered"],
    deliveries.map(({ path, size, time }) => [path.split("/").at(-1), formatBytes(size), new Date(time).toLocaleString()]),
  );
}

async function refreshStatus() {
  const errorElement = findElement("#error");
  try {
    const response = await fetch("status.json");
    if (!response.ok) throw new Error(await response.text());
    const status = await response.json();
    if (samples.push({ status, time: performance.now() / 1000 }) > maxSampleCount) samples.shift();
    renderStatus(status);
    if (status.role === "origin") await refreshReport();
    if (status.role === "peer") await refreshRecentPackages();
    errorElement.hidden = true;
  } catch (error) {
    errorElement.textContent = `The daemon does not answer: ${error.message}`;
    errorElement.hidden = false;
  }
  setTimeout(refreshStatus, refreshIntervalMs);
}

refreshStatus();
