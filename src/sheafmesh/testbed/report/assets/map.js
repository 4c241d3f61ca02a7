// The city map over time. It is drawn on a canvas, with one path per colour, to stay fast with 12,000 nodes.

const NODE_STATE = { DOWN: 1, OUT_OF_SYNC: 2, CUT_OFF: 4 };
const NO_SCORE = 255;
const SCORE_COLORS = ["#46327e", "#3f4a8a", "#365c8d", "#2b748e", "#228b8d", "#1fa187", "#3dbc74", "#7ad151", "#c8dd22"];
const GAIN_COLORS = ["#c0392b", "#d6604d", "#eb9078", "#e3bcb0", "#b9bfc9", "#9ec3e0", "#67a5d4", "#3b82c4", "#1d5aa8"];
const UNKNOWN_COLOR = "#8b95a566";
const AREA_COLOR = "#8b95a516";
const LINK_COLOR = "#8b95a555";
const BRIDGE_COLOR = "#8b95a5cc";
const CUT_COLOR = "#e5484d";
const FRAME_INTERVAL_MS = 350;
const MAP_PADDING = 18;
const MAX_ZOOM = 60;

function decodeBytes(text) {
  return Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
}

// A colour mode has `getColor(frame, nodeIndex)` and the elements of its legend.
function createRampMode(colors, low, high, getValue) {
  const swatch = createElement("i", "ramp");
  swatch.style.background = `linear-gradient(to right, ${colors})`;
  const getColor = (frame, index) => {
    const value = getValue(frame, index);
    const rank = Math.floor(((value - low) / (high - low)) * colors.length);
    return value === undefined ? UNKNOWN_COLOR : colors[clampValue(rank, 0, colors.length - 1)];
  };
  return { getColor, legend: [createElement("span", "", String(low), swatch, `${high} points`)] };
}

function createCategoryMode(categories, getCategory) {
  const colors = new Map(categories.map((category, index) => [category, getPaletteColor(index)]));
  const legend = categories.map((category) => createLegendItem(colors.get(category), category));
  return { getColor: (frame, index) => colors.get(getCategory(frame, index)), legend };
}

function createColorModes(city) {
  const getHeldOutScore = (frame, i) => (frame.held_out_scores[i] === NO_SCORE ? undefined : frame.held_out_scores[i]);
  const getSyncState = (frame, i) => (frame.states[i] & NODE_STATE.OUT_OF_SYNC ? "out of sync" : "in sync");
  return {
    "test score": createRampMode(SCORE_COLORS, 40, 100, (frame, i) => frame.scores[i]?.[0]),
    "held-out score": createRampMode(SCORE_COLORS, 40, 100, getHeldOutScore),
    "gain over local": createRampMode(GAIN_COLORS, -30, 30, (f, i) => f.scores[i] && f.scores[i][0] - f.scores[i][1]),
    sensors: createCategoryMode([...new Set(city.sensors)].sort(), (_, i) => city.sensors[i]),
    tasks: createCategoryMode([...new Set(city.tasks)].sort(), (_, i) => city.tasks[i]),
    "sync state": createCategoryMode(["in sync", "out of sync"], getSyncState),
  };
}

class CityMap {
  constructor(city) {
    this.city = city;
    for (const frame of city.frames) {
      frame.states = decodeBytes(frame.states);
      frame.held_out_scores = decodeBytes(frame.held_out_scores);
    }
    this.canvas = getElement("map");
    this.slider = getElement("map-frame");
    this.slider.max = city.frames.length - 1;
    this.slider.value = this.slider.max;
    this.modes = createColorModes(city);
    this.modeSelect = getElement("map-mode");
    this.modeSelect.append(...Object.keys(this.modes).map((name) => new Option(name)));
    // In a large fleet only a sample has test scores, but every node reports its own held-out score.
    if (Object.keys(this.frame.scores).length < city.ids.length / 2) this.modeSelect.value = "held-out score";
    this.view = { zoom: 1, x: 0, y: 0 };
    this.foundIndex = -1;
    this.bindControls();
    this.bindPointer();
    new ResizeObserver(() => this.drawFrame()).observe(this.canvas);
  }

  get frame() {
    return this.city.frames[this.slider.value];
  }

  bindControls() {
    this.slider.oninput = this.modeSelect.oninput = () => this.drawFrame();
    getElement("map-search").oninput = ({ target }) => {
      this.foundIndex = this.city.ids.indexOf(target.value.trim());
      this.drawFrame();
    };
    const button = getElement("map-play");
    const stopPlaying = () => {
      this.timer = clearInterval(this.timer);
      button.textContent = "Play";
    };
    const showNextFrame = () => {
      this.slider.value = (this.slider.valueAsNumber + 1) % this.city.frames.length;
      this.drawFrame();
      if (this.slider.value === this.slider.max) stopPlaying();
    };
    button.onclick = () => {
      if (this.timer) return stopPlaying();
      this.timer = setInterval(showNextFrame, FRAME_INTERVAL_MS);
      button.textContent = "Pause";
      showNextFrame();
    };
  }

  bindPointer() {
    const { canvas } = this;
    const setView = (view) => {
      this.view = view;
      this.drawFrame();
    };
    canvas.onwheel = (event) => {
      if (!event.ctrlKey && !event.metaKey) return;
      event.preventDefault();
      const zoom = clampValue(this.view.zoom * Math.exp(-event.deltaY / 300), 1, MAX_ZOOM);
      const scaleAround = (center, offset) => center - ((center - offset) * zoom) / this.view.zoom;
      setView({ zoom, x: scaleAround(event.offsetX, this.view.x), y: scaleAround(event.offsetY, this.view.y) });
    };
    canvas.ondblclick = () => setView({ zoom: 1, x: 0, y: 0 });
    canvas.onpointerleave = hideTooltip;
    canvas.onpointermove = (event) => {
      hideTooltip();
      if (event.buttons) return setView({ ...this.view, x: this.view.x + event.movementX, y: this.view.y + event.movementY });
      const distances = this.points.map(([x, y]) => Math.hypot(x - event.offsetX, y - event.offsetY));
      const nearest = findMinimumIndex(distances);
      if (distances[nearest] < 12) showTooltip(event, this.describeNode(nearest));
    };
  }

  describeNode(index) {
    const { city, frame } = this;
    const [scores, state] = [frame.scores[index], frame.states[index]];
    const sequenced = frame.sequencers.filter(([node]) => node === index).map((claim) => claim[1]);
    return [
      city.ids[index],
      `${city.sensors[index]}; ${city.tasks[index]}; ${city.label_counts[index]} labels at the start`,
      scores && `mesh ${scores[0]}, local ${scores[1]}, central ${scores[2]}`,
      frame.held_out_scores[index] !== NO_SCORE && `held-out score ${frame.held_out_scores[index]}`,
      sequenced.length && `sequencer of ${sequenced.join(", ")}`,
      state & NODE_STATE.DOWN && "down",
      state & NODE_STATE.CUT_OFF && "cut off",
      state & NODE_STATE.OUT_OF_SYNC && "out of sync",
    ].filter(Boolean);
  }

  // Returns the function from map coordinates to CSS pixels, and the side of an area in pixels.
  createProjection() {
    const corners = Object.values(this.city.areas);
    const extent = [0, 1].map((axis) => Math.max(...corners.map((corner) => corner[axis])) + 1);
    const size = [this.canvas.clientWidth, this.canvas.clientHeight];
    const side = Math.min(...size.map((pixels, axis) => (pixels - 2 * MAP_PADDING) / extent[axis]));
    const { zoom, x, y } = this.view;
    const project = (point) => point.map((v, a) => (size[a] / 2 + (v - extent[a] / 2) * side) * zoom + (a ? y : x));
    return [project, side * zoom];
  }

  drawFrame() {
    const { canvas, city, frame } = this;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    const [project, side] = this.createProjection();
    this.points = city.positions.map(project);
    for (const [bus, position] of frame.buses) this.points[bus] = project(position);
    const spacing = side / Math.sqrt(city.ids.length / Object.keys(city.areas).length);
    const radius = clampValue(spacing * 0.22, 1.4, 6);
    this.drawAreas(context, project, side);
    this.drawLinks(context, radius);
    this.drawNodes(context, radius);
    this.drawMarkers(context, radius);
    this.updateCaptions();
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
    const { states, buses } = this.frame;
    const [localPath, bridgePath, cutPath] = [new Path2D(), new Path2D(), new Path2D()];
    const busEdges = buses.flatMap(([bus, , neighbors]) => neighbors.map((neighbor) => [bus, neighbor]));
    const addLink = (intactPath, first, second) => {
      const path = (states[first] ^ states[second]) & NODE_STATE.CUT_OFF ? cutPath : intactPath;
      path.moveTo(...this.points[first]);
      path.lineTo(...this.points[second]);
    };
    for (const [first, second] of this.city.edges.concat(busEdges)) addLink(localPath, first, second);
    for (const [first, second] of this.city.bridges) addLink(bridgePath, first, second);
    Object.assign(context, { strokeStyle: LINK_COLOR, lineWidth: Math.min(radius / 4, 1) });
    context.stroke(localPath);
    Object.assign(context, { strokeStyle: BRIDGE_COLOR, lineWidth: 1 });
    context.stroke(bridgePath);
    Object.assign(context, { strokeStyle: CUT_COLOR, lineWidth: 1.5 });
    context.setLineDash([4, 4]);
    context.stroke(cutPath);
    context.setLineDash([]);
  }

  drawNodes(context, radius) {
    const { frame } = this;
    const mode = this.modes[this.modeSelect.value];
    const buses = new Set(frame.buses.map(([bus]) => bus));
    const paths = new Map();
    const downPath = new Path2D();
    this.points.forEach(([x, y], index) => {
      if (frame.states[index] & NODE_STATE.DOWN) {
        for (const sign of [1, -1]) {
          downPath.moveTo(x - radius, y - sign * radius);
          downPath.lineTo(x + radius, y + sign * radius);
        }
        return;
      }
      const color = mode.getColor(frame, index);
      if (!paths.has(color)) paths.set(color, new Path2D());
      const path = paths.get(color);
      path.moveTo(x + radius, y);
      if (buses.has(index)) path.rect(x - radius, y - radius, 2 * radius, 2 * radius);
      else path.arc(x, y, radius, 0, 2 * Math.PI);
    });
    for (const [color, path] of paths) {
      context.fillStyle = color;
      context.fill(path);
    }
    Object.assign(context, { strokeStyle: CUT_COLOR, lineWidth: Math.min(radius / 2, 2) });
    context.stroke(downPath);
  }

  drawMarkers(context, radius) {
    const drawRing = (index, color, margin) => {
      Object.assign(context, { strokeStyle: color, lineWidth: 1.75 });
      context.beginPath();
      context.arc(...this.points[index], radius + margin, 0, 2 * Math.PI);
      context.stroke();
    };
    for (const [index] of this.frame.sequencers) drawRing(index, getComputedStyle(this.canvas).color, 3.5);
    if (this.foundIndex >= 0) drawRing(this.foundIndex, PALETTE[1], 9);
  }

  updateCaptions() {
    const { frame } = this;
    const countNodes = (flag) => formatNumber(frame.states.filter((state) => state & flag).length);
    const symbols = ["■ bus", "◯ sequencer", "✕ down", "╌ cut link"].map((label) => createElement("span", "", label));
    getElement("map-legend").replaceChildren(...this.modes[this.modeSelect.value].legend, ...symbols);
    getElement("map-round").textContent = `round ${frame.round}`;
    getElement("map-status").textContent =
      this.foundIndex >= 0
        ? this.describeNode(this.foundIndex).join(" · ")
        : `${countNodes(NODE_STATE.DOWN)} down, ${countNodes(NODE_STATE.CUT_OFF)} cut off, ` +
          `${countNodes(NODE_STATE.OUT_OF_SYNC)} out of sync, ${frame.sequencers.length} sequencers. ` +
          "Ctrl-scroll zooms, dragging pans, a double click resets.";
  }
}
