// Polls the summary while the page is visible, and shows it.

const POLL_INTERVAL_MS = 2000;
const MAX_LISTED_UNREACHED_COUNT = 4;
// A large fleet always has some nodes that restart or are out of reach.
const MAX_UNHEALTHY_FRACTION = 0.05;
const FIGURE_DIGITS = { score: 1, power_loss_db: 2, beam_set_size: 1, coverage: 1, measured_beam_count: 1 };

async function fetchJson(path, signal) {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  const response = await fetch(path, { signal, cache: "no-store", headers: token ? { Authorization: `Bearer ${token}` } : {} });
  if (response.status === 401) throw new Error("Open the link that `sheafmesh dashboard` printed, with its token.");
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

function createEstimate(results, section, figure) {
  const [estimate, digits] = [results[section][figure], FIGURE_DIGITS[figure]];
  if (!estimate) return "–";
  const mean = section === "gain" ? formatSigned(estimate.mean, digits) : formatNumber(estimate.mean, digits);
  return createElement("span", "", mean, " ", createElement("small", "", `±${formatNumber(estimate.margin, digits)}`));
}

function createFigure(label, value, note, className = "") {
  return createElement("div", `figure ${className}`, createElement("span", "", label), createElement("strong", "", value), createElement("span", "", note));
}

function createGainFigure(label, results, figure, unit) {
  const [gain, alone, digits] = [results.gain[figure], results.alone[figure], FIGURE_DIGITS[figure]];
  if (!gain) return createFigure(label, "–", "needs about 60 rounds with new labels");
  const note = `±${formatNumber(gain.margin, digits)} on ${formatNumber(gain.node_count)} nodes; alone ${formatNumber(alone.mean, digits, unit)}`;
  const className = gain.mean > gain.margin ? "passed" : gain.mean < -gain.margin ? "failed" : "";
  return createFigure(label, formatSigned(gain.mean, digits) + unit, note, className);
}

function showFigures(fleet) {
  const { results, node_count: nodeCount, healthy_count: healthyCount } = fleet.summary;
  const createServedFigure = (label, figure, unit = "") => {
    const [estimate, digits] = [results.served[figure], FIGURE_DIGITS[figure]];
    return estimate && createFigure(label, formatNumber(estimate.mean, digits, unit), `±${formatNumber(estimate.margin, digits)} on ${formatNumber(estimate.node_count)} nodes`);
  };
  const figures = [
    createFigure("Healthy", formatNumber(healthyCount), `of ${formatNumber(nodeCount)} reached; ${formatNumber(fleet.countUnreachedSites())} ${NOT_REACHED}`),
    createServedFigure("Score", "score"),
    createGainFigure("Gain from the mesh", results, "score", ""),
    createServedFigure("Power loss", "power_loss_db", " dB"),
    results.gain.power_loss_db && createGainFigure("Power saved", results, "power_loss_db", " dB"),
    results.served.measured_beam_count ? createServedFigure("Beams measured", "measured_beam_count") : createServedFigure("Beams in a set", "beam_set_size"),
    createServedFigure("Coverage", "coverage", "%"),
  ];
  getElement("figures").replaceChildren(...figures.filter(Boolean));
}

function showVerdict(fleet, error) {
  const siteCount = Math.max(fleet.sites.length, fleet.summary?.node_count ?? 0);
  const unhealthyCount = siteCount - (fleet.summary?.healthy_count ?? 0);
  let [className, text] = ["passed", "All sites are healthy"];
  if (error) [className, text] = ["failed", "No current data"];
  else if (!fleet.summary) [className, text] = ["muted", "Asking the mesh…"];
  else if (unhealthyCount > MAX_UNHEALTHY_FRACTION * siteCount) [className, text] = ["failed", `${formatNumber(unhealthyCount)} of ${formatNumber(siteCount)} sites need attention`];
  else if (unhealthyCount) text = `${formatShare(Math.floor((1000 * (siteCount - unhealthyCount)) / siteCount) / 1000, 1)} of the sites are healthy`;
  if (getElement("verdict").textContent !== text) getElement("verdict").replaceChildren(createElement("span", `badge ${className}`, text));
  getElement("failures").replaceChildren(...(error ? [createElement("li", "", error)] : []));
  document.body.classList.toggle("is-stale", Boolean(error));
}

// Keeps the position in the table, and the focus, when a new summary replaces it.
function replaceTable(sectionId, headings, rows) {
  const container = getElement(sectionId).lastElementChild;
  const [scrollTop, focusedText] = [container.firstChild?.scrollTop ?? 0, container.contains(document.activeElement) && document.activeElement.textContent];
  container.replaceChildren(createTable(headings, rows));
  container.firstChild.scrollTop = scrollTop;
  [...container.querySelectorAll("button")].find((button) => button.textContent === focusedText)?.focus({ preventScroll: true });
}

function showWorstSites(fleet, openSite) {
  const { summary, sites, states } = fleet;
  const listCells = (id, score, state, isProblem) => [createButton(id, () => openSite(id)), formatNumber(score), createElement("span", isProblem ? "failed" : "", state)];
  const rows = [];
  const unreached = sites.filter((_, index) => states[index].problem === NOT_REACHED);
  for (const [area, indices] of groupIndices(unreached, (site) => site.area)) {
    const listed = indices.length > MAX_LISTED_UNREACHED_COUNT ? indices.slice(0, 1) : indices;
    const others = listed.length < indices.length ? `, like ${formatNumber(indices.length - 1)} more${area && ` in ${area}`}` : "";
    rows.push(...listed.map((index) => listCells(unreached[index].id, null, `${NOT_REACHED}: stopped or cut off${others}`, true)));
  }
  rows.push(...summary.ranked_nodes.map((node) => listCells(node.id, node.score, describeRankedNode(node) || "healthy", node.problem)));
  const suspects = sites.filter((_, index) => states[index].hasDownLink);
  rows.push(...suspects.map((site) => listCells(site.id, null, "a neighbour's link to it is down", false)));
  replaceTable("worst", ["site", "#score", "cause"], rows);
  getElement("problems").textContent = Object.entries(summary.problems).map(([name, count]) => `${formatNumber(count)} ${name}`).join(", ");
}

// The sets with the largest part of sites that need attention come first.
function showNodeSets(fleet, kind) {
  const names = new Set([...fleet.members[kind].keys(), ...Object.keys(fleet.summary[kind])].filter(Boolean));
  const isCut = Boolean(getOwnValue(fleet.summary[kind], "(other)"));
  const sets = [...names].flatMap((name) => {
    const nodes = getOwnValue(fleet.summary[kind], name) ?? (isCut ? null : { node_count: 0, healthy_count: 0, results: { served: {}, gain: {} } });
    return nodes ? [{ name, ...nodes, siteCount: Math.max(fleet.members[kind].get(name)?.length ?? 0, nodes.node_count) }] : [];
  });
  sets.sort((a, b) => a.healthy_count / a.siteCount - b.healthy_count / b.siteCount || a.name.localeCompare(b.name));
  const columns = { "#score": ["served", "score"], "#gain": ["gain", "score"], "#loss, dB": ["served", "power_loss_db"], "#saved, dB": ["gain", "power_loss_db"], "#beams in a set": ["served", "beam_set_size"], "#coverage, %": ["served", "coverage"] };
  const rows = sets.map((set) => {
    const isUnhealthy = set.siteCount - set.healthy_count > MAX_UNHEALTHY_FRACTION * set.siteCount;
    const healthy = createElement("span", isUnhealthy ? "failed" : "", `${formatNumber(set.healthy_count)} of ${formatNumber(set.siteCount)}`);
    return [set.name, healthy, formatNumber(set.siteCount - set.node_count), ...Object.values(columns).map((column) => createEstimate(set.results, ...column))];
  });
  getElement(kind).hidden = !rows.length;
  replaceTable(kind, [kind.slice(0, -1), "#healthy", `#${NOT_REACHED}`, ...Object.keys(columns)], rows);
}

async function pollSummaries(fleet) {
  let shownText = "";
  while (true) {
    if (!document.hidden) {
      const { summary, error } = await fetchJson("api/mesh").catch((failure) => ({ error: `The dashboard's server does not answer: ${failure.message}` }));
      const text = summary && JSON.stringify({ ...summary, age_seconds: 0, age_rounds: 0 });
      if (summary && text !== shownText) fleet.setSummary(summary);
      shownText = text ?? shownText;
      if (summary) getElement("subtitle").textContent = `${formatNumber(fleet.sites.length)} sites · surveyed ${formatNumber(summary.age_seconds)} s ago`;
      showVerdict(fleet, error);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

async function startPage() {
  const fleet = new Fleet(await fetchJson("api/sites"));
  document.title = `${fleet.name} · sheafmesh`;
  getElement("name").textContent = fleet.name;
  const dialog = new SiteDialog();
  const map = new FleetMap(fleet, (index) => dialog.openSite(fleet.sites[index].id, fleet.describeSite(index).slice(1).join(" · ")));
  const openSite = (id) => (fleet.indices.has(id) ? map.tapNode(fleet.indices.get(id)) : dialog.openSite(id, "not in the inventory"));
  fleet.addEventListener("change", () => {
    showFigures(fleet);
    showWorstSites(fleet, openSite);
    for (const kind of ["areas", "groups"]) showNodeSets(fleet, kind);
  });
  showVerdict(fleet, null);
  await pollSummaries(fleet);
}

startPage().catch((error) => getElement("failures").append(createElement("li", "", error.message)));
