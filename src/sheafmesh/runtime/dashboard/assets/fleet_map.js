// The live map. A site without a state of its own is drawn small, in the colour of its area.

const HEALTH_COLORS = { healthy: "#17a589", "low score": "#ef8a17", problem: "#d62839" };
const LOW_SCORE = 60;
const MAX_LABELLED_SITE_COUNT = 80;
const MAX_MARKED_MATCH_COUNT = 300;

function createFleetModes(fleet) {
  const getHealthColor = (index) => {
    const state = fleet.states[index];
    if (!state?.isOwn) return UNKNOWN_COLOR;
    return HEALTH_COLORS[state.problem ? "problem" : (state.score ?? 100) < LOW_SCORE ? "low score" : "healthy"];
  };
  const legend = Object.entries(HEALTH_COLORS).map(([name, color]) => createLegendItem(color, name === "low score" ? `score under ${LOW_SCORE}` : name));
  return {
    health: { getColor: getHealthColor, legend },
    score: createRampMode(SCORE_COLORS, 40, 100, (index) => fleet.states[index]?.score),
    "gain from the mesh": createRampMode(GAIN_COLORS, -30, 30, (index) => fleet.states[index]?.gain),
  };
}

class FleetMap extends NodeMap {
  // `openSite(index)` shows a site's history.
  constructor(fleet, openSite) {
    super();
    Object.assign(this, { fleet, openSite, modes: createFleetModes(fleet), selectedIndex: -1, matches: [] });
    this.modeSelect = getElement("map-mode");
    this.modeSelect.append(...Object.keys(this.modes).map((name) => new Option(name)));
    this.modeSelect.oninput = () => this.updateView();
    const search = getElement("map-search");
    search.oninput = () => this.searchSites(search.value.trim().toLowerCase());
    search.onkeyup = (event) => event.key === "Enter" && this.tapNode(this.selectedIndex);
    fleet.addEventListener("change", () => this.updateView());
    this.updateView();
  }

  searchSites(query) {
    const ids = this.fleet.sites.map((site) => site.id.toLowerCase());
    this.matches = query ? [...ids.keys()].filter((index) => ids[index].includes(query)) : [];
    this.query = query;
    this.selectNode(ids.includes(query) ? ids.indexOf(query) : (this.matches[0] ?? -1));
  }

  selectNode(index) {
    this.selectedIndex = index;
    this.updateView();
    if (index >= 0) this.viewport.revealPoint(this.points[index]);
  }

  tapNode(index) {
    this.selectNode(index);
    hideTooltip();
    if (index >= 0) this.openSite(index);
  }

  describeNode(index) {
    return this.fleet.describeSite(index);
  }

  updateView() {
    const { fleet, selectedIndex } = this;
    this.drawFrame();
    const symbols = [createElement("span", "", createElement("b", "failed", "×"), ` ${NOT_REACHED}`)];
    if (fleet.summary && !fleet.hasAllStates) {
      symbols.push(createElement("span", "", `large dots are the ${Object.keys(fleet.summary.node_states).length} worst sites; small ones ${this.modeSelect.value === "health" ? "are the others" : "have their area's mean"}`));
    }
    getElement("map-legend").replaceChildren(...this.modes[this.modeSelect.value].legend, ...symbols);
    const matchText = this.query ? `${formatNumber(this.matches.length)} found` : "";
    const lines = selectedIndex >= 0 ? fleet.describeSite(selectedIndex) : this.query ? [] : ["Select a site to see its history."];
    getElement("map-status").textContent = [matchText, ...lines].filter(Boolean).join(" · ");
  }

  drawPicture(context) {
    const { fleet } = this;
    const [project, unit] = this.createProjection(fleet.extent);
    this.points = fleet.sites.map((site) => project(site.point));
    const radius = clampValue(0.3 * fleet.spacing * unit, 1, 7);
    const ownRadius = fleet.hasAllStates ? radius : Math.max(1.3 * radius, 3);
    const { getColor } = this.modes[this.modeSelect.value];
    const isUnreached = (index) => fleet.states[index]?.problem === NOT_REACHED;
    const isLarge = (index) => fleet.states[index]?.isOwn && !isUnreached(index);
    const drawSites = (isDrawn, size) => {
      this.drawNodes(context, [...this.points.keys()].filter(isDrawn), size, getColor, (index) => (isUnreached(index) ? "cross" : "disc"));
    };
    drawSites((index) => !isLarge(index), radius);
    drawSites((index) => isLarge(index) && !fleet.states[index].problem, ownRadius);
    this.drawLabels(context, project, radius);
    drawSites((index) => isLarge(index) && fleet.states[index].problem, ownRadius);
    for (const index of this.matches.slice(0, MAX_MARKED_MATCH_COUNT)) this.drawRing(context, index, SELECTION_COLOR, ownRadius + 2);
    if (this.selectedIndex >= 0) this.drawRing(context, this.selectedIndex, SELECTION_COLOR, ownRadius + 7);
  }

  // A label that would overlap an earlier one appears only at a higher zoom.
  drawLabels(context, project, radius) {
    const style = getComputedStyle(this.canvas);
    Object.assign(context, { lineWidth: 3, lineJoin: "round", fillStyle: style.color });
    context.strokeStyle = style.getPropertyValue("--card");
    const boxes = [];
    const isVisible = (point) => point.every((value, axis) => value >= 0 && value <= this.viewport.size[axis]);
    const visibleSites = this.fleet.sites.filter((_, index) => isVisible(this.points[index]));
    const siteLabels = visibleSites.length > MAX_LABELLED_SITE_COUNT ? [] : visibleSites.map(({ id, point }) => ({ text: id, point, isSite: true }));
    for (const { text, point, isCorner, isSite } of [...this.fleet.labels, ...siteLabels]) {
      context.font = `${isSite ? "11px" : "600 12px"} system-ui, sans-serif`;
      const [[x, y], width] = [project(point), context.measureText(text).width];
      const box = { left: isCorner ? x - radius : x - width / 2, bottom: isSite ? y + radius + 12 : y - radius - 4, width };
      if (isVisible([x, y])) box.left = clampValue(box.left, 0, this.viewport.size[0] - width);
      const overlaps = (other) => Math.abs(other.bottom - box.bottom) < 14 && other.left < box.left + width && box.left < other.left + other.width;
      if (boxes.some(overlaps)) continue;
      boxes.push(box);
      context.strokeText(text, box.left, box.bottom);
      context.fillText(text, box.left, box.bottom);
    }
  }
}
