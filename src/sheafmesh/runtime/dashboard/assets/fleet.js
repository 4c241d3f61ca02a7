// The inventory's sites, their positions on the map, and what the latest summary says about each.

const NOT_REACHED = "not reached";
const BLOCK_GAP = 0.08;

// Returns the value of an object from JSON. A user's name such as "constructor" must not find an inherited one.
function getOwnValue(object, key) {
  return Object.hasOwn(object, key) ? object[key] : undefined;
}

function groupIndices(items, getKey) {
  const groups = new Map();
  items.forEach((item, index) => (groups.get(getKey(item)) ?? groups.set(getKey(item), []).get(getKey(item))).push(index));
  return groups;
}

function findRange(values) {
  return [values.reduce((a, b) => Math.min(a, b), Infinity), values.reduce((a, b) => Math.max(a, b), -Infinity)];
}

// Sets the `point` of each of `sites` from its coordinates, with north up. Returns their extent, which is at most 1.
function placeByCoordinates(sites) {
  const [south, north] = findRange(sites.map((site) => site.latitude));
  const scale = Math.cos(((south + north) / 2) * (Math.PI / 180));
  const unwrap = (longitude) => ((longitude - sites[0].longitude + 540) % 360) - 180;
  const [west, east] = findRange(sites.map((site) => unwrap(site.longitude)));
  const span = Math.max((east - west) * scale, north - south) || 1;
  for (const site of sites) site.point = [((unwrap(site.longitude) - west) * scale) / span, (north - site.latitude) / span];
  return [((east - west) * scale) / span, (north - south) / span];
}

// Places sites without coordinates in one grid for each area or group, from `top` on. Returns their labels.
function placeInBlocks(sites, top, spacing) {
  const labels = [];
  let [x, y, rowHeight] = [0, top, 0];
  for (const [name, indices] of groupIndices(sites, (site) => site.area || site.group)) {
    const columnCount = Math.min(Math.ceil(Math.sqrt(indices.length * (top ? 12 : 1.5))), Math.floor(1 / spacing) + 1);
    const width = Math.max((columnCount - 1) * spacing, 0.15);
    if (x && x + width > 1) [x, y, rowHeight] = [0, y + rowHeight + BLOCK_GAP + spacing, 0];
    labels.push({ text: top ? `${name || "sites"}, without coordinates` : name, point: [x, y], isCorner: true });
    indices.forEach((index, rank) => {
      sites[index].point = [x + (rank % columnCount) * spacing, y + Math.floor(rank / columnCount) * spacing];
    });
    rowHeight = Math.max(rowHeight, Math.floor((indices.length - 1) / columnCount) * spacing);
    x += width + Math.max(BLOCK_GAP, 1.5 * spacing);
  }
  return labels;
}

// The reason is omitted if the problem already states it.
function describeRankedNode({ problem, reason }) {
  return problem?.includes(reason ?? "") ? problem : [problem, reason].filter(Boolean).join("; ");
}

class Fleet extends EventTarget {
  constructor({ name, sites }) {
    super();
    this.name = name;
    this.sites = sites.map(([id, tag, group, area, latitude, longitude]) => ({ id, tag, group, area, latitude, longitude }));
    this.indices = new Map(this.sites.map((site, index) => [site.id, index]));
    this.members = { areas: groupIndices(this.sites, (site) => site.area), groups: groupIndices(this.sites, (site) => site.group) };
    this.summary = null;
    this.states = [];
    this.placeSites();
  }

  placeSites() {
    const located = this.sites.filter((site) => !isMissing(site.latitude));
    const top = located.length ? placeByCoordinates(located)[1] + BLOCK_GAP : 0;
    this.spacing = Math.min(0.8 / Math.sqrt(this.sites.length), 0.1);
    this.labels = placeInBlocks(this.sites.filter((site) => isMissing(site.latitude)), top, this.spacing);
    for (const [text, indices] of groupIndices(located, (site) => site.area)) {
      const getMean = (axis) => indices.reduce((sum, index) => sum + located[index].point[axis], 0) / indices.length;
      if (text) this.labels.push({ text, point: [getMean(0), getMean(1)] });
    }
    this.extent = [0, 1].map((axis) => Math.max(findRange(this.sites.map((site) => site.point[axis]))[1], 0.01));
  }

  // A summary has the own state of each of its worst nodes. If those are all, the other sites were not reached.
  setSummary(summary) {
    this.summary = summary;
    const ranked = new Map(summary.ranked_nodes.map((node) => [node.id, node]));
    const unreachableIds = new Set(summary.unreachable_ids);
    this.hasAllStates = Object.keys(summary.node_states).length >= summary.node_count;
    const hasAllAreas = !getOwnValue(summary.areas, "(other)") && Object.keys(summary.areas).length > 0;
    this.states = this.sites.map((site) => {
      const [state, node] = [getOwnValue(summary.node_states, site.tag), ranked.get(site.id)];
      const detail = node && describeRankedNode(node);
      if (state) return { isOwn: true, problem: state[0], score: state[1], gain: state[2], detail };
      if (node) return { isOwn: true, problem: node.problem?.split(":")[0], score: node.score, detail };
      const area = getOwnValue(summary.areas, site.area);
      if (this.hasAllStates || (hasAllAreas && site.area && !area)) return { isOwn: true, problem: NOT_REACHED };
      const { results } = area ?? getOwnValue(summary.groups, site.group) ?? summary;
      return { isOwn: false, score: results.served.score?.mean, gain: results.gain.score?.mean, hasDownLink: unreachableIds.has(site.id) };
    });
    this.dispatchEvent(new Event("change"));
  }

  countUnreachedSites() {
    return Math.max(this.sites.length - this.summary.node_count, 0);
  }

  describeSite(index) {
    const [site, state] = [this.sites[index], this.states[index]];
    const lines = [site.id, [site.area, site.group].filter(Boolean).join(" · ")];
    if (state?.isOwn) {
      const gain = isMissing(state.gain) ? "" : `, gain ${formatSigned(state.gain)}`;
      lines.push(state.problem ? state.detail || state.problem : ["healthy", state.detail].filter(Boolean).join("; "));
      if (!isMissing(state.score)) lines.push(`score ${state.score}${gain}`);
    } else if (state) {
      lines.push(state.hasDownLink ? "a neighbour's link to it is down" : "not among the worst sites that the survey reached");
    }
    return lines.filter(Boolean);
  }
}

function formatSigned(value, digits = 0) {
  return (value >= 0 ? "+" : "−") + formatNumber(Math.abs(value), digits);
}
