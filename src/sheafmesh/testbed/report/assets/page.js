// Fills each section of the page from the embedded data.

const data = JSON.parse(getElement("data").textContent);
const { report } = data;
const MAX_EXTRA_DIGITS = 14;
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
  agreement: ["Partitions", "Each holder that a path reaches serves the common encoder", "probed_copies"],
  regression: ["No regression", "A fault costs no group more than 2 points", "ready_scores"],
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

// A card is [label, value, detail, verdict]. One that stands for several checks shows the figure of the first that failed.
function listCards() {
  const { mesh, local, central } = report.score;
  const { violations } = report;
  const violationCount = Object.values(violations).reduce((a, b) => a + b);
  const getVerdict = (count) => (count ? "failed" : "passed");
  const describeViolations = (label, kind, detail) => violations[kind] > 0 && [label, formatNumber(violations[kind]), detail, "failed"];
  const describeFailure = (label, key, format) => {
    const { verdict, value, limit } = report.expectations.find((outcome) => outcome.key === key) ?? {};
    if (verdict === "inconclusive") return [label, format(null), `the limit is ${format(limit)}`, verdict];
    if (verdict !== "failed") return false;
    let extraDigits = 0;
    const round = (number) => parseFloat(format(number, extraDigits).replaceAll(",", ""));
    while (round(value) === round(limit) && extraDigits < MAX_EXTRA_DIGITS) extraDigits++;
    return [label, format(value, extraDigits), `at worst; the limit is ${format(limit)}`, verdict];
  };
  const harm = report.worst_decile_harm;
  const formatHarm = (points, extraDigits = 0) =>
    (isMissing(points) ? "–" : `${formatNumber(Math.abs(points), 1 + extraDigits)} ${points > 0 ? "below" : "above"}`);
  const formatDisagreement = (value, extraDigits = 0) => formatNumber(value, 3 + extraDigits);
  const formatExactShare = (value, extraDigits = 0) => formatShare(value, Number.isInteger(100 * value) ? 0 : 1 + extraDigits);
  const unscoredCount = report.curve.at(-1).unscored_node_count;
  const omission = unscoredCount > 0 ? `; without ${formatNumber(unscoredCount)} not serving` : "";
  const groupFailure = describeFailure("Gap closed by a group", "min_group_gap_closed", formatExactShare);
  const formatLatency = (value, extraDigits = 0) => formatNumber(value, 1 + extraDigits, " ms");
  const describeBytes = (label, count, limit) => [label, formatNumber(count), `of ${formatNumber(limit)}`, getVerdict(count > limit)];
  return [
    describeViolations("Score regressions", "regression", "groups and rounds over 2 points down") ||
      ["Mesh score", formatNumber(mesh, 1), `local ${formatNumber(local, 1)}, central ${formatNumber(central, 1)}${omission}`],
    describeFailure("Gap closed", "min_gap_closed", formatExactShare) ||
      ["Gap closed", formatShare(report.gap_closed), `from local to central${omission}`],
    ...(groupFailure ? [groupFailure] : []),
    ["Rounds to target", formatNumber(report.rounds_to_target), report.rounds_to_target ? "90% of the gap" : "90% not reached"],
    describeFailure("Worst tenth against local", "max_worst_decile_harm", formatHarm) ||
      ["Worst tenth against local", formatHarm(harm), `points, last round${omission}`],
    describeViolations("Heals past the bound", "reconvergence", "encoders that still disagreed") ||
      describeFailure("Disagreement", "max_disagreement", formatDisagreement) ||
      ["Disagreement", formatDisagreement(report.curve.at(-1).disagreement), "worst encoder, last round"],
    describeBytes("Most bytes in a round", report.max_round_bytes, report.budget_bytes),
    ...(report.max_round_file_bytes ? [describeBytes("Most file bytes in a round", report.max_round_file_bytes, report.file_budget_bytes)] : []),
    describeFailure("Prediction p99", "max_p99_ms", formatLatency) || ["Prediction p99", formatLatency(report.p99_ms), "worst group"],
    ["Violations", formatNumber(violationCount), `in ${Object.keys(violations).length} checks`, getVerdict(violationCount)],
  ];
}

function renderFigures() {
  for (const [label, value, detail, verdict] of listCards()) {
    const parts = [createElement("span", "", label), createElement("strong", "", value), createElement("span", "", detail)];
    const hasFailed = verdict === "failed" || verdict === "inconclusive";
    getElement("figures").append(createElement("div", hasFailed ? "figure failed" : "figure", ...parts, hasFailed ? createBadge(verdict) : ""));
  }
}

function renderCharts() {
  const common = { roundCount: report.round_count, events: data.events };
  const createSeries = (label, color, rows, key, unit = 1) => {
    const points = rows.map((row) => [row.round, isMissing(row[key]) ? null : row[key] / unit]);
    return { label, color, points };
  };
  const listSeries = (keysByLabel, rows, unit) =>
    Object.entries(keysByLabel).map(([label, key], index) => createSeries(label, PALETTE[index], rows, key, unit));
  const listRows = (byRound) => Object.entries(byRound).map(([round, row]) => ({ ...row, round: Number(round) }));

  const scores = [
    createSeries("mesh", PALETTE[0], data.score_curve, "mesh"),
    { ...createSeries("central", PALETTE[2], data.score_curve, "central"), isDashed: true },
    { ...createSeries("local", PALETTE[1], data.score_curve, "local"), isDashed: true },
  ];
  const absences = report.curve.filter((point) => point.unscored_node_count > 0);
  const notes = Object.fromEntries(absences.map((point) => [point.round, `${formatNumber(point.unscored_node_count)} not serving`]));
  appendChart("learning", scores, { ...common, digits: 1, notes });
  if (absences.length) {
    const peak = absences.reduce((a, b) => (b.unscored_node_count > a.unscored_node_count ? b : a));
    const text = `At most ${notes[peak.round]}, in round ${peak.round}. Such a node counts with its last score, if it has one.`;
    getElement("learning").append(createElement("p", "muted absences", text));
  }

  const sensors = [...new Set(Object.values(report.disagreement_by_round).flatMap(Object.keys))].sort();
  const disagreementRows = listRows({ ...Object.fromEntries(data.probed_rounds.map((round) => [round, {}])), ...report.disagreement_by_round });
  const colors = listDistinctColors(sensors.length);
  const disagreements = sensors.map((name, index) => createSeries(name, colors[index], disagreementRows, name));
  for (const series of disagreements) series.segments = splitAtMissingValues(series.points);
  const threshold = { label: "threshold", value: data.disagreement_threshold };
  appendChart("disagreement", disagreements, { ...common, digits: 4, logFloor: 0.001, limit: threshold });

  const trafficKeys = { "busiest node": "max_bytes", "95th percentile": "p95_bytes", median: "median_bytes" };
  const wholeRounds = report.traffic.filter(({ round }) => round < report.round_count);
  const traffic = listSeries(trafficKeys, wholeRounds, 1000);
  const budget = { label: "budget", value: report.budget_bytes / 1000 };
  appendChart("traffic", traffic, { ...common, digits: 2, isZeroBased: true, limit: budget });

  const latencyKeys = { p99: "p99_ms", "p99.9": "p999_ms", median: "p50_ms" };
  const latencies = listSeries(latencyKeys, listRows(data.latency_by_round));
  const limit = { label: "p99 limit", value: data.expect.max_p99_ms };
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
  const coverage = `${formatNumber(checkedCount)} ${formatName(coverageField)}`;
  return [createBadge(verdict), kind, description, formatNumber(report.violations[kind]), coverage, promise];
}

function renderVerdicts() {
  const promiseRows = Object.entries(PROMISES).map(createPromiseRow);
  appendTable("promises", ["Verdict", "Check", "Property", "#Violations", "Checked", "Promise"], promiseRows);
  const expectationRows = report.expectations.map(({ message, verdict }) => [createBadge(verdict), message]);
  appendTable("expectations", ["Verdict", "Condition"], expectationRows);
  const healRows = report.heals.map((heal) => [
    createBadge(heal.verdict),
    formatName(heal.kind),
    ...[heal.round, heal.heal_rounds, heal.bound_rounds, heal.least_rounds, heal.diameter_hops].map((value) =>
      formatNumber(value),
    ),
    heal.reason,
  ]);
  const healNumbers = ["#Round", "#Rounds to agree", "#Bound", "#Least possible", "#Diameter"];
  appendTable("heals", ["Verdict", "Event", ...healNumbers, "Reason"], healRows);
}

function renderEvents(city) {
  const rows = data.events.map(({ kind, round_range: [first, last], targets, fraction, factor }, index) => [
    createButton(formatName(kind), () => {
      city.updateView({ frameIndex: city.event_frames[index] });
      getElement("map").focus();
    }),
    formatNumber(first),
    formatNumber(last),
    targets.join(", ") || "all nodes",
    formatShare(fraction),
    formatNumber(factor, 1),
  ]);
  appendTable("events", ["Event", "#First round", "#Last round", "Targets", "#Fraction", "#Factor"], rows);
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
    labels[name] ?? formatName(name),
    ...SYSTEMS.map((system) => formatNumber(means[system], name === "power_loss_db" ? 2 : 1)),
  ]);
  appendTable("metrics", ["Metric", "#Mesh", "#Local", "#Central"], metricRows);

  appendTable("counters", ["Figure", "#Value"], [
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
const city = new City(data.map);
renderEvents(city);
const cityMap = new CityMap(city, data.events);
new NodeTable(city);
city.updateView({});
