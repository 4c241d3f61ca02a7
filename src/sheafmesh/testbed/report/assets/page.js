// Fills each section of the page from the embedded data.

const data = JSON.parse(getElement("data").textContent);
const { report } = data;
const SYSTEMS = ["mesh", "local", "central"];
// For each violation: its promise, the property, and the `coverage` field that says how much was checked.
const PROMISES = {
  rollback: ["Durability", "A reported round is durable and never goes backward", "reporting_node_rounds"],
  lost_sample: ["Durability", "An acknowledged sample survives a restart", "acknowledged_samples"],
  duplicate: ["Ordering", "An update is applied at most once", "applied_updates"],
  order: ["Ordering", "A link's updates are applied in round order", "applied_updates"],
  stale: ["Ordering", "A stale update is refused", "applied_updates"],
  budget: ["Budget and privacy", "No node exceeds its bytes in any round", "sending_node_rounds"],
  privacy: ["Budget and privacy", "No payload holds a raw sample or a head", "searched_datagrams"],
  availability: ["Partitions", "A running node keeps answering and training", "judged_requests"],
  reconvergence: ["Partitions", "Encoders agree within the bound after a heal", "judged_heals"],
};

function renderHeader() {
  const mode = report.mode === "simulate" ? "simulated" : `real processes at speed ${report.speed}`;
  document.title = `${report.name} · sheafmesh report`;
  getElement("name").textContent = report.name;
  getElement("subtitle").textContent = [
    `${formatNumber(report.node_count)} nodes, ${mode}`,
    `${formatNumber(report.parameter_count)} parameters`,
    `${report.round_count} rounds of ${report.round_seconds} s`,
    `seed ${report.seed}`,
    ...report.overrides,
  ].join(" · ");
  getElement("verdict").append(createBadge(report.passed ? "passed" : "failed"));
  getElement("failures").append(...report.failures.map((failure) => createElement("li", "", failure)));
  getElement("notes").append(...report.notes.map((note) => createElement("li", "", note)));
}

function renderFigures() {
  const { mesh, local, central } = report.score;
  const violationCount = Object.values(report.violations).reduce((a, b) => a + b);
  const figures = [
    ["Mesh score", formatNumber(mesh, 1), `local ${formatNumber(local, 1)}, central ${formatNumber(central, 1)}`],
    ["Gap closed", formatShare(report.gap_closed), "from local to central"],
    ["Rounds to target", formatNumber(report.rounds_to_target), report.rounds_to_target ? "90% of the gap" : "90% not reached"],
    ["Disagreement", formatNumber(report.curve.at(-1).disagreement, 3), "worst encoder, last round"],
    ["Most bytes in a round", formatNumber(report.max_round_bytes), `of ${formatNumber(report.budget_bytes)}`],
    ["Violations", formatNumber(violationCount), `in ${Object.keys(report.violations).length} checks`],
  ];
  for (const [label, value, detail] of figures) {
    const parts = [createElement("span", "", label), createElement("strong", "", value), createElement("span", "", detail)];
    getElement("figures").append(createElement("div", "figure", ...parts));
  }
}

function renderCharts() {
  const common = { roundCount: report.round_count, events: data.events };
  const createSeries = (label, color, rows, key, unit = 1) => {
    const points = rows.map((row) => [row.round, isMissing(row[key]) ? null : row[key] / unit]);
    return { label, color, points };
  };
  const listSeries = (keysByLabel, rows, unit) =>
    Object.entries(keysByLabel).map(([label, key], index) => createSeries(label, getPaletteColor(index), rows, key, unit));
  const listRows = (byRound) => Object.entries(byRound).map(([round, row]) => ({ ...row, round: Number(round) }));

  const scores = [
    createSeries("mesh", PALETTE[0], report.curve, "score"),
    { ...createSeries("central", PALETTE[2], report.curve, "central"), isDashed: true },
    { ...createSeries("local", PALETTE[1], report.curve, "local"), isDashed: true },
  ];
  appendChart("learning", scores, { ...common, digits: 1 });

  const sensors = [...new Set(Object.values(report.disagreement_by_round).flatMap(Object.keys))].sort();
  const disagreementRows = listRows(report.disagreement_by_round);
  const disagreements = sensors.map((name, index) => createSeries(name, getPaletteColor(index), disagreementRows, name));
  const threshold = { label: "threshold", value: data.disagreement_threshold };
  appendChart("disagreement", disagreements, { ...common, digits: 4, logFloor: 0.001, limit: threshold });

  const trafficKeys = { "busiest node": "max_bytes", "95th percentile": "p95_bytes", median: "median_bytes" };
  const wholeRounds = report.traffic.filter(({ round }) => round < report.round_count);
  const traffic = listSeries(trafficKeys, wholeRounds, 1000);
  const budget = { label: "budget", value: report.budget_bytes / 1000 };
  appendChart("traffic", traffic, { ...common, digits: 2, isZeroBased: true, limit: budget });

  const latencyKeys = { p99: "p99_ms", "p99.9": "p999_ms", median: "p50_ms" };
  const latencies = listSeries(latencyKeys, listRows(data.latency_by_round));
  const limit = { label: "max_p99_ms", value: data.expect.max_p99_ms };
  appendChart("latency", latencies, { ...common, digits: 1, logFloor: 0.1, limit });
}

function createPromiseRow([kind, [promise, property, coverageField]]) {
  const judgedHeals = report.heals.filter((heal) => heal.verdict !== "not judged");
  const checkedCount = { ...report.coverage, judged_heals: judgedHeals.length }[coverageField];
  const examples = (report.violation_examples[kind] ?? []).map(({ round, node, detail }) =>
    createElement("li", "", `Round ${round}: ${node ?? ""} ${detail}`),
  );
  const description = createElement("div", "", property);
  if (examples.length) {
    const summary = createElement("summary", "", `First ${examples.length}`);
    description.append(createElement("details", "", summary, createElement("ul", "", ...examples)));
  }
  const verdict = report.violations[kind] ? "failed" : checkedCount ? "passed" : "not judged";
  const coverage = `${formatNumber(checkedCount)} ${coverageField.replaceAll("_", " ")}`;
  return [promise, kind, description, coverage, formatNumber(report.violations[kind]), createBadge(verdict)];
}

function renderVerdicts() {
  const promiseRows = Object.entries(PROMISES).map(createPromiseRow);
  appendTable("promises", ["Promise", "Check", "Property", "Checked", "#Violations", "Verdict"], promiseRows);
  const expectationRows = report.expectations.map(({ message, verdict }) => [message, createBadge(verdict)]);
  appendTable("expectations", ["Condition", "Verdict"], expectationRows);
  const healRows = report.heals.map((heal) => [
    heal.kind,
    ...[heal.round, heal.heal_rounds, heal.bound_rounds, heal.diameter_hops].map((value) => formatNumber(value)),
    heal.reason,
    createBadge(heal.verdict),
  ]);
  appendTable("heals", ["Event", "#Round", "#Rounds to agree", "#Bound", "#Diameter", "Reason", "Verdict"], healRows);
}

function renderDetails() {
  const groupRows = Object.entries(report.groups).map(([name, group]) => [
    name,
    formatNumber(group.node_count),
    formatNumber(group.scored_node_count),
    ...SYSTEMS.map((system) => formatNumber(group.score?.[system], 1)),
    formatShare(group.gap_closed),
    formatNumber(group.latency?.request_count),
    formatNumber(group.latency?.p99_ms, 1, " ms"),
  ]);
  const groupHeadings = ["Group", "#Nodes", "#Scored", "#Mesh", "#Local", "#Central", "#Gap closed", "#Requests", "#p99"];
  appendTable("groups", groupHeadings, groupRows);

  const labels = { beam: "Beam within 1 dB", blockage: "Blockage F1", top_1: "Top-1", top_3: "Top-3", power_loss_db: "Power loss, dB" };
  const metricRows = Object.entries(report.metrics).map(([name, means]) => [
    labels[name],
    ...SYSTEMS.map((system) => formatNumber(means[system], name === "power_loss_db" ? 2 : 1)),
  ]);
  appendTable("metrics", ["Metric", "#Mesh", "#Local", "#Central"], metricRows);

  appendTable("counters", ["Figure", "#Value"], [
    ["Worst decile's harm", formatNumber(report.worst_decile_harm, 1, " points")],
    ["Memory per node (PSS)", formatNumber(report.memory_mib_per_node, 1, " MiB")],
    ["CPU per node and round", formatNumber(report.cpu_seconds_per_round, 3, " s")],
    ["Disk writes per node and round", formatNumber(report.disk_bytes_per_round, 0, " B")],
    ["Late rounds", formatShare(report.late_round_share, 2)],
    ["Restarts", formatNumber(report.coverage.restarts)],
    ["Elections", formatNumber(report.election_count)],
    ["Branch switches", formatNumber(report.branch_switch_count)],
    ...Object.entries(report.refusals).map(([reason, count]) => [`Refused: ${reason}`, formatNumber(count)]),
  ]);
}

renderHeader();
renderFigures();
renderCharts();
renderVerdicts();
renderDetails();
new CityMap(data.map);
