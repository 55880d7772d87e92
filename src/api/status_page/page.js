// Polls GET /v1/status and draws it. Text from the cluster reaches the page as text nodes only.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const HISTORY_MS = 300_000;
const MIN_CHART_SPAN_MS = 30_000;
const MAX_LISTED_NODES = 8;
const MAX_NAMED_SERVERS = 48;
const PROBLEM_STATES = ["down", "lagging", "loading", "slow"];
// Without names, cells show these symbols, so that colour is not the only signal.
const STATE_SYMBOLS = { healthy: "", slow: "!", lagging: "<", loading: "+", down: "×" };
const CHARTS = [
  { title: "Load", unit: "rows/s", series: ["scored", "trained"] },
  { title: "Score latency", unit: "ms, at this gateway", series: ["p50", "p99"] },
  { title: "Version age", unit: "ms", series: ["age"] },
  { title: "Log loss", unit: "score before learn", series: ["loss"] },
];

const samples = [];
let token = "";

const select = (selector) => document.querySelector(selector);
const getState = (node) => (node.is_slow ? "slow" : node.health);
const formatInteger = (value) => value?.toLocaleString("en") ?? "unknown";
const formatValue = (value) =>
  value?.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 }) ?? "none";

const formatInterval = (first, last) => (first === last ? `${first}` : `${first}-${last}`);
const formatExtent = (values) => formatInterval(Math.min(...values), Math.max(...values));
const listReplicaCounts = (status) => status.placement.flatMap((range) => range.replicas);

function formatLayers(layers) {
  const firsts = layers.filter((layer, index) => layers[index - 1] !== layer - 1);
  const lasts = layers.filter((layer, index) => layers[index + 1] !== layer + 1);
  return firsts.map((first, index) => formatInterval(first, lasts[index])).join(",");
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

// Interpolates within a bucket, over the requests between two cumulative histograms. Returns null
// if there were none, or if the gateway has restarted.
function computeQuantileMs(quantile, buckets, previousBuckets) {
  const counts = buckets.map(([, count], index) => count - previousBuckets[index][1]);
  if (counts.at(-1) === 0 || counts.some((count) => count < 0)) return null;
  const rank = quantile * counts.at(-1);
  const index = counts.findIndex((count) => count >= rank);
  const lowerBound = buckets[index - 1]?.[0] ?? 0;
  const upperBound = buckets[index][0] ?? lowerBound;
  const lowerCount = counts[index - 1] ?? 0;
  const share = (rank - lowerCount) / (counts[index] - lowerCount);
  return 1000 * (lowerBound + share * (upperBound - lowerBound));
}

function addSample(status) {
  const buckets = status.score_latency_buckets;
  const previousBuckets = samples.at(-1)?.buckets ?? buckets;
  samples.push({
    time: performance.now(),
    buckets,
    scored: status.scored_rows_per_second ?? null,
    trained: status.trained_rows_per_second ?? null,
    p50: computeQuantileMs(0.5, buckets, previousBuckets),
    p99: computeQuantileMs(0.99, buckets, previousBuckets),
    age: status.version_age_ms,
    loss: status.trained_rows_per_second > 0 ? status.log_loss : null,
  });
  while (samples[0].time < samples.at(-1).time - HISTORY_MS) samples.shift();
}

function computeAxisMaximum(values) {
  const maximum = Math.max(0, ...values) || 1;
  const magnitude = 10 ** Math.floor(Math.log10(maximum));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= maximum);
}

function drawChart(section, { title, unit, series }) {
  const [left, top, bottom] = [44, 8, 110];
  const right = section.clientWidth - 28;
  const newest = samples.at(-1);
  const spanMs = Math.max(MIN_CHART_SPAN_MS, newest.time - samples[0].time);
  const maximum = computeAxisMaximum(samples.flatMap((sample) => series.map((key) => sample[key])));
  const getX = (time) => right - ((right - left) * (newest.time - time)) / spanMs;
  const getY = (value) => bottom - ((bottom - top) * value) / maximum;
  const createLabel = (x, y, anchor, text) =>
    createSvgElement("text", { x, y, "text-anchor": anchor }, text);

  const heading = createElement("h2", {}, title, createElement("small", {}, unit));
  const svg = createSvgElement(
    "svg",
    { role: "img", "aria-label": `${title} over time` },
    createLabel(left, bottom + 16, "start", `${Math.round(spanMs / 1000)} s ago`),
    createLabel(right, bottom + 16, "end", "now"),
  );
  for (const value of [0, maximum / 2, maximum]) {
    const y = getY(value);
    svg.append(
      createSvgElement("line", { x1: left, x2: right, y1: y, y2: y }),
      createLabel(left - 6, y + 4, "end", formatValue(value)),
    );
  }
  series.forEach((key, seriesIndex) => {
    const commands = samples.map((sample, index) => {
      if (sample[key] === null) return "";
      const previous = samples[index - 1];
      const hasGap = previous?.[key] == null || sample.time - previous.time > REQUEST_TIMEOUT_MS;
      return `${hasGap ? "M" : "L"}${getX(sample.time)} ${getY(sample[key])}h0`;
    });
    const attributes = { class: `series-${seriesIndex}` };
    svg.append(createSvgElement("path", { ...attributes, d: commands.join("") }));
    heading.append(createElement("span", attributes, `${key} ${formatValue(newest[key])}`));
  });
  section.replaceChildren(heading, svg);
}

function setHeadline(state, text) {
  select("#headline").className = state;
  select("#headline").textContent = text;
}

function listDataWarnings(status) {
  const warnings = status.data_warnings ?? [];
  if (status.training_paused) return ["training is paused", ...warnings];
  if (!status.paused_producers) return warnings;
  return [`training is paused for ${status.paused_producers} of the producers`, ...warnings];
}

function drawHeadline(status) {
  const problemCount = status.nodes.filter((node) => getState(node) !== "healthy").length;
  if (status.phase !== "running" || !status.is_fresh) {
    const refusal = status.is_fresh ? "" : "Scores are refused. ";
    setHeadline("down", `${refusal}Phase ${status.phase}${status.detail && `: ${status.detail}`}`);
  } else if (listDataWarnings(status).length > 0) {
    setHeadline("slow", `Serving, but ${listDataWarnings(status)[0]}`);
  } else if (problemCount > 0) {
    setHeadline("slow", `Serving; check ${problemCount} of ${status.nodes.length} nodes`);
  } else {
    setHeadline("healthy", `Serving; all ${status.nodes.length} nodes are healthy`);
  }
}

function drawFigures(status) {
  const figures = {
    Version: formatInteger(status.version),
    Digest: status.digest ?? "unknown",
    "Applied rows": formatInteger(status.applied_rows),
    "Waiting rows": formatInteger(status.backlog_rows),
    Step: status.coordinator ? `${formatValue(1000 * status.step_seconds)} ms` : "unknown",
    "Partitions × replicas": `${status.partitions} × ${formatExtent(listReplicaCounts(status))}`,
    Coordinator: status.coordinator ?? "none",
  };
  select("#figures").replaceChildren(
    ...Object.entries(figures).map(([name, value]) =>
      createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)),
    ),
  );
}

function listChanges({ nodes, repair }) {
  const changes = ["joining", "draining", "leaving", "moving"].flatMap((state) => {
    const changing = nodes.filter((node) => node.state === state);
    if (changing.length === 0) return [];
    const { name, awaited } = changing.find((node) => node.awaited) ?? changing[0];
    return `${changing.length} ${state}, such as ${name}: ${awaited || "done"}`;
  });
  return repair ? [`Repair: ${repair}`, ...changes] : changes;
}

function drawProblems(nodes, warnings) {
  const items = PROBLEM_STATES.flatMap((state) => {
    const names = nodes
      .filter((node) => getState(node) === state)
      .sort((a, b) => (state === "slow" ? b.tail_delay_seconds - a.tail_delay_seconds : 0))
      .map((node) => (node.detail ? `${node.name} (${node.detail})` : node.name));
    if (names.length === 0) return [];
    const label = createElement("b", {}, `${names.length} ${state}: `);
    const unlistedCount = names.splice(MAX_LISTED_NODES).length;
    if (unlistedCount > 0) names.push(`and ${unlistedCount} more`);
    return createElement("li", { class: state }, label, names.join(", "));
  });
  const unlistedCount = warnings.length - MAX_LISTED_NODES;
  const texts = warnings.slice(0, MAX_LISTED_NODES);
  if (unlistedCount > 0) texts.push(`and ${unlistedCount} more changes`);
  items.push(...texts.map((text) => createElement("li", { class: "slow" }, text)));
  select("#problems").replaceChildren(...items);
}

// Returns the elements of `rows`.
function drawTable(selector, headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const elements = rows.map((cells) => createRow("td", cells));
  select(selector).replaceChildren(createRow("th", headings), ...elements);
  return elements;
}

function formatPeriods({ recent, earlier }, getValue, unit = "") {
  const [recentText, earlierText] = [recent, earlier]
    .map(getValue)
    .map((value) => (Number.isFinite(value) ? formatValue(value) + unit : "none"));
  return `${recentText} (${earlierText})`;
}

function drawProducers(producers) {
  const rows = producers.map((producer) => [
    producer.id || "all others",
    formatPeriods(producer, (counts) => counts.rows),
    formatPeriods(producer, (counts) => (100 * counts.positives) / counts.rows, "%"),
    formatPeriods(producer, (counts) => counts.log_loss_sum / counts.rows),
    `${Math.round(producer.idle_seconds)} s`,
  ]);
  drawTable("#producers", ["Id", "Rows", "Positive", "Log loss", "Idle"], rows);
}

function drawScores(scores) {
  const countRows = ({ counts }) => counts.reduce((sum, count) => sum + count);
  const getShare = (period, index) => period.counts[index] / countRows(period);
  const bounds = [...scores.bounds, 1];
  const rows = bounds.map((bound, index) => [
    `up to ${bound}`,
    formatPeriods(scores, (period) => 100 * getShare(period, index), "%"),
  ]);
  const mean = formatPeriods(scores, (period) => period.sum / countRows(period));
  drawTable("#scores", ["Mean", mean], rows).forEach((row, index) => {
    row.style.setProperty("--share", getShare(scores.recent, index) || 0);
  });
}

function drawFields({ names, score, train }) {
  const periods = [score.recent, score.earlier, train.recent, train.earlier];
  const rows = names.flatMap((name, index) => {
    if (periods.every((period) => period.absent[index] === 0)) return [];
    const getPercent = (period) => (100 * period.absent[index]) / period.rows;
    return [[name, formatPeriods(score, getPercent, "%"), formatPeriods(train, getPercent, "%")]];
  });
  drawTable("#fields", ["Field", "Scoring", "Training"], rows);
}

function drawData(status) {
  select("#data").hidden = !status.coordinator;
  if (!status.coordinator) return;
  drawProducers(status.active_producers);
  drawScores(status.scores);
  drawFields(status.fields);
}

// Reuses the children, so that a tooltip stays open across polls.
function resizeChildren(parent, count, tag) {
  while (parent.children.length > count) parent.lastChild.remove();
  while (parent.children.length < count) parent.append(createElement(tag, {}));
  return [...parent.children];
}

function drawCells(row, nodes, hasNames) {
  row.className = hasNames ? "cells named" : "cells";
  resizeChildren(row, nodes.length, "span").forEach((cell, index) => {
    const node = nodes[index];
    const state = getState(node);
    const busyFraction = node.busy_fraction ?? 0;
    const facts = [state, node.detail];
    if (node.role === "server") facts.push(`partition ${node.partition}`);
    if (node.role === "server" && state === "healthy") {
      facts.push(`${Math.round(100 * busyFraction)}% busy`);
    }
    cell.className = state;
    cell.style.setProperty("--busy", busyFraction);
    cell.title = `${node.name}: ${facts.filter(Boolean).join(", ")}`;
    cell.textContent = hasNames ? `${node.name} ${STATE_SYMBOLS[state]}` : STATE_SYMBOLS[state];
  });
}

function drawPartitionRange(element, range, servers) {
  const first = range.first_partition;
  const last = first + range.replicas.length - 1;
  const [caption, ...rows] = resizeChildren(element, 1 + Math.max(...range.replicas), "div");
  const layers = formatLayers(range.layers);
  caption.textContent = `partitions ${formatInterval(first, last)}: layers ${layers}`;
  const members = servers.filter(({ partition }) => partition >= first && partition <= last);
  rows.forEach((row, replica) => {
    const cells = members.filter((server) => server.replica === replica);
    drawCells(row, cells, servers.length <= MAX_NAMED_SERVERS);
  });
}

function drawMap({ nodes, placement }) {
  const servers = nodes.filter((node) => node.role === "server");
  resizeChildren(select("#servers"), placement.length, "div").forEach((element, index) => {
    drawPartitionRange(element, placement[index], servers);
  });
  const otherNodes = nodes.filter((node) => node.role !== "server");
  drawCells(select("#other-nodes"), otherNodes, true);
}

function drawStatus(status) {
  select("main").hidden = false;
  select("main").classList.remove("outdated");
  drawHeadline(status);
  drawFigures(status);
  drawProblems(status.nodes, [...listChanges(status), ...listDataWarnings(status)]);
  drawData(status);
  resizeChildren(select("#charts"), CHARTS.length, "section").forEach((section, index) =>
    drawChart(section, CHARTS[index]),
  );
  drawMap(status);
}

function requestToken(problem) {
  setHeadline(token ? "down" : "", token ? problem : "This cluster needs a token");
  select("main").hidden = true;
  select("#token-form").hidden = false;
  select("#token").focus();
}

// Stops at a refused token; submitting the token form starts it again.
async function pollStatus() {
  try {
    const response = await fetch("v1/status", {
      headers: token ? { Authorization: `Bearer ${token}` } : {},
      cache: "no-store",
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = await response.json();
    if ([401, 403].includes(response.status)) return requestToken(body.error.message);
    if (!response.ok) throw new Error(body.error.message);
    addSample(body);
    drawStatus(body);
  } catch (error) {
    setHeadline("down", `No status from this gateway: ${error.message}`);
    select("main").classList.add("outdated");
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

select("#token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  token = select("#token").value.trim();
  event.target.reset();
  event.target.hidden = true;
  pollStatus();
});
pollStatus();
