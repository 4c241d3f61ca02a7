// The city map over time.

const LINK_COLOR = "#8b95a555";
const BRIDGE_COLOR = "#8b95a5cc";
const FRAME_INTERVAL_MS = 350;

class CityMap extends NodeMap {
  constructor(city, events) {
    super();
    Object.assign(this, { city, events, modes: createColorModes(city) });
    this.modeSelect = getElement("map-mode");
    this.modeSelect.append(...Object.keys(this.modes).map((name) => new Option(name)));
    // In a large fleet only a sample has test scores, but every node reports its own score.
    if (Object.keys(city.frame.scores).length < city.ids.length / 2) this.modeSelect.value = "status score";
    this.bindControls();
    city.addEventListener("change", () => {
      this.drawFrame();
      this.updateCaptions();
      if (city.selectedIndex >= 0) this.viewport.revealPoint(this.points[city.selectedIndex]);
    });
  }

  get selectedIndex() {
    return this.city.selectedIndex;
  }

  selectNode(selectedIndex) {
    this.city.updateView({ selectedIndex });
  }

  describeNode(index) {
    return this.city.describeNode(index);
  }

  bindControls() {
    const { city } = this;
    const [slider, button] = [getElement("map-frame"), getElement("map-play")];
    slider.max = city.frames.length - 1;
    slider.oninput = () => city.updateView({ frameIndex: slider.valueAsNumber });
    this.modeSelect.oninput = () => city.updateView({});
    getElement("map-search").oninput = ({ target }) => city.searchNodes(target.value);
    const stopPlaying = () => {
      this.timer = clearInterval(this.timer);
      button.textContent = "Play";
    };
    const showNextFrame = () => {
      city.updateView({ frameIndex: (city.frameIndex + 1) % city.frames.length });
      if (city.frameIndex === city.frames.length - 1) stopPlaying();
    };
    button.onclick = () => {
      if (this.timer) return stopPlaying();
      this.timer = setInterval(showNextFrame, FRAME_INTERVAL_MS);
      button.textContent = "Pause";
      showNextFrame();
    };
  }

  // Returns the function from map coordinates to CSS pixels, and the side of an area in pixels.
  projectAreas() {
    const corners = Object.values(this.city.areas);
    const extent = [0, 1].map((axis) => Math.max(...corners.map((corner) => corner[axis])) + 1);
    return this.createProjection(extent);
  }

  drawPicture(context) {
    const { city } = this;
    const [project, side] = this.projectAreas();
    this.points = city.positions.map(project);
    for (const [bus, position] of city.frame.buses) this.points[bus] = project(position);
    const spacing = side / Math.sqrt(city.ids.length / Object.keys(city.areas).length);
    const radius = clampValue(spacing * 0.22, 1.4, 6);
    this.drawAreas(context, project, side);
    this.drawLinks(context, radius);
    this.drawStates(context, radius);
    this.drawMarkers(context, radius);
  }

  drawAreas(context, project, side) {
    context.font = "11px system-ui, sans-serif";
    for (const [name, corner] of Object.entries(this.city.areas)) {
      const [x, y] = project(corner);
      context.fillStyle = AREA_COLOR;
      context.fillRect(x, y, side, side);
      context.fillStyle = getComputedStyle(this.canvas).getPropertyValue("--muted");
      if (side > 60) context.fillText(name, x, y - 4, side);
    }
  }

  drawLinks(context, radius) {
    const { city } = this;
    const isCut = city.createCutTest();
    const strokeLinks = (links, strokeStyle, lineWidth, dashes = []) => {
      context.beginPath();
      for (const [first, second] of links) {
        context.moveTo(...this.points[first]);
        context.lineTo(...this.points[second]);
      }
      Object.assign(context, { strokeStyle, lineWidth }).setLineDash(dashes);
      context.stroke();
    };
    const listIntact = (links) => links.filter((link) => !isCut(...link));
    const selectedLinks = city.listNeighbors(city.selectedIndex).map((other) => [city.selectedIndex, other]);
    strokeLinks(city.frame.cut_links, CUT_COLOR, 1.5, [4, 4]);
    strokeLinks(selectedLinks.filter((link) => isCut(...link)), CUT_COLOR, 3, [4, 4]);
    strokeLinks(listIntact(city.listLocalLinks()), LINK_COLOR, Math.min(radius / 4, 1));
    strokeLinks(listIntact(city.bridges), BRIDGE_COLOR, 1);
    strokeLinks(listIntact(selectedLinks), SELECTION_COLOR, 3);
  }

  drawStates(context, radius) {
    const { frame } = this.city;
    const mode = this.modes[this.modeSelect.value];
    const buses = new Set(frame.buses.map(([bus]) => bus));
    const getShape = (index) => (frame.states[index] & NODE_STATE.DOWN ? "cross" : buses.has(index) ? "square" : "disc");
    this.drawNodes(context, this.points.keys(), radius, mode.getColor, getShape);
  }

  drawMarkers(context, radius) {
    const { city } = this;
    const drawRing = (index, color, margin) => this.drawRing(context, index, color, radius + margin);
    for (const [index] of city.frame.sequencers) drawRing(index, getComputedStyle(this.canvas).color, 3.5);
    if (city.query) for (const index of city.listMatches()) drawRing(index, SELECTION_COLOR, 2);
    if (city.selectedIndex >= 0) drawRing(city.selectedIndex, SELECTION_COLOR, 7);
  }

  updateCaptions() {
    const { city } = this;
    const { frame, selectedIndex } = city;
    const countNodes = (flag) => formatNumber(frame.states.filter((state) => state & flag).length);
    const symbols = ["■ bus", "◯ sequencer", "✕ down", "╌ cut link"].map((label) => createElement("span", "", label));
    getElement("map-legend").replaceChildren(...this.modes[this.modeSelect.value].legend, ...symbols);
    getElement("map-frame").value = city.frameIndex;
    getElement("map-round").textContent = `round ${frame.round}`;
    getElement("map-events").textContent = frame.events.map((index) => describeEvent(this.events[index])).join(" · ");
    getElement("map-status").textContent =
      selectedIndex >= 0
        ? city.describeNode(selectedIndex).join(" · ")
        : `${countNodes(NODE_STATE.DOWN)} down, ${countNodes(NODE_STATE.CUT_OFF)} cut off, ` +
          `${countNodes(NODE_STATE.OUT_OF_SYNC)} out of sync, ${frame.sequencers.length} sequencers. ` +
          "Click, tap or use the arrow keys to select a node. Pinch or Ctrl-scroll to zoom.";
    const isCut = city.createCutTest();
    const buttons = city
      .listNeighbors(selectedIndex)
      .map((other) => city.createNodeButton(other, city.ids[other] + (isCut(selectedIndex, other) ? " (cut)" : "")));
    getElement("map-links").replaceChildren(...(selectedIndex >= 0 ? [`${buttons.length} links:`, ...buttons] : []));
  }
}
