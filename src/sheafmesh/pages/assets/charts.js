// Line charts over rounds. A series is {label, color, points: [[round, value]], isDashed}.
// For another unit of time, the options have `formatTick` and `formatRound`, and may have `tickStep`.

const CHART_HEIGHT = 190;
const CHART_MARGIN = { left: 42, right: 12, top: 6, bottom: 22 };
const EVENT_LABEL_CHARACTER_WIDTH = 6;
const EVENT_LANE_HEIGHT = 16;

function listLinearTicks(low, high, maxCount) {
  const minStep = (high - low || 1) / maxCount;
  const step = [1, 2, 5, 10].map((n) => n * 10 ** Math.floor(Math.log10(minStep))).find((n) => n >= minStep);
  const first = Math.floor(low / step);
  const count = Math.max(Math.ceil(high / step) - first, 1) + 1;
  return Array.from({ length: count }, (_, index) => Number(((first + index) * step).toPrecision(12)));
}

// Returns the ticks, and a function from a value to [0, 1]. Values beyond the ticks, such as infinity, are clamped.
function createValueAxis(series, { logFloor, isZeroBased }) {
  const values = series.flatMap(({ points }) => points.map((point) => point[1])).filter(Number.isFinite);
  const transform = logFloor ? (value) => Math.log10(Math.max(value, logFloor)) : (value) => value;
  const low = transform(values.reduce((a, b) => Math.min(a, b), isZeroBased ? 0 : (values[0] ?? 1)));
  const high = transform(values.reduce((a, b) => Math.max(a, b), values[0] ?? 1));
  const listPowers = () => Array.from({ length: Math.floor(high) - Math.floor(low) + 2 }, (_, n) => Math.floor(low) + n);
  const ticks = logFloor ? listPowers().map((power) => Number(`1e${power}`)) : listLinearTicks(low, high, 5);
  const [first, last] = [transform(ticks[0]), transform(ticks.at(-1))];
  return { ticks, normalize: (value) => clampValue((transform(value) - first) / (last - first), 0, 1) };
}

// Draws each event as a band, with a label and a bar in the lowest free lane above the plot. Returns the lanes' height.
function drawEventBands(svg, { events, roundCount }, scaleX, width) {
  const laneEnds = [];
  for (const event of [...events].sort((a, b) => a.round_range[0] - b.round_range[0])) {
    const [x, end] = [scaleX(event.round_range[0]), scaleX(Math.min(event.round_range[1] + 1, roundCount))];
    const labelWidth = (event.kind.length + 1) * EVENT_LABEL_CHARACTER_WIDTH;
    const labelX = Math.min(x, width - labelWidth);
    const lane = [...laneEnds, -Infinity].findIndex((laneEnd) => laneEnd <= labelX);
    laneEnds[lane] = Math.max(end, labelX + labelWidth);
    const [y, height] = [-lane * EVENT_LANE_HEIGHT, CHART_HEIGHT - CHART_MARGIN.top - CHART_MARGIN.bottom];
    svg.append(
      createSvgElement("rect", { class: "event", x, y: CHART_MARGIN.top, width: end - x, height }),
      createSvgElement("rect", { class: "event-bar", x, y, width: end - x, height: 2 }),
      createSvgElement("text", { class: "event-label", x: labelX, y: y - 3 }, formatName(event.kind)),
    );
  }
  return laneEnds.length * EVENT_LANE_HEIGHT;
}

// Lets a pointer or the arrow keys move a cursor over the first series' rounds, and shows their values in `readout`.
function bindCursor(svg, readout, series, { events, digits, notes, formatRound = (round) => `Round ${round}` }, scaleX) {
  const cursor = createSvgElement("line", { class: "cursor", x1: -1, x2: -1, y1: 0, y2: CHART_HEIGHT - CHART_MARGIN.bottom });
  svg.append(cursor);
  const rounds = series[0].points.map((point) => point[0]);
  let cursorIndex = rounds.length - 1;
  const moveCursor = (index) => {
    cursorIndex = clampValue(index, 0, rounds.length - 1);
    const round = rounds[cursorIndex];
    const values = series.map(({ label, points }) => [label, points.find((point) => point[0] === round)?.[1]]);
    const lines = values.filter((pair) => pair[1] !== undefined).map(([k, v]) => `${k}: ${formatNumber(v, digits)}`);
    const active = events.filter(({ round_range: [low, high] }) => low <= round && round <= high);
    for (const name of ["x1", "x2"]) cursor.setAttribute(name, scaleX(round));
    readout.textContent = [formatRound(round), ...lines, notes?.[round], ...active.map(({ kind }) => formatName(kind))].filter(Boolean).join(" · ");
  };
  svg.onpointermove = svg.onpointerdown = (event) => {
    const x = event.clientX - svg.getBoundingClientRect().left;
    moveCursor(findMinimumIndex(rounds.map((round) => Math.abs(scaleX(round) - x))));
  };
  svg.onkeydown = (event) => {
    const step = { ArrowLeft: -1, ArrowRight: 1, Home: -Infinity, End: Infinity }[event.key];
    if (!step) return;
    event.preventDefault();
    moveCursor(cursorIndex + step);
  };
  moveCursor(cursorIndex);
}

function drawChart(width, readout, series, options) {
  const { left, right, top, bottom } = CHART_MARGIN;
  const { roundCount, tickStep, formatTick = (tick) => (tick ? String(tick) : "round 0") } = options;
  const axis = createValueAxis(series, options);
  const scaleX = (round) => left + (round / roundCount) * (width - left - right);
  const scaleY = (value) => top + (1 - axis.normalize(value)) * (CHART_HEIGHT - top - bottom);
  const svg = createSvgElement("svg", { role: "img", tabindex: 0 });
  svg.setAttribute("aria-label", `${series.map(({ label }) => label).join(", ")} over time; the arrow keys read values`);
  const lanesHeight = drawEventBands(svg, options, scaleX, width);
  svg.setAttribute("viewBox", `0 ${-lanesHeight} ${width} ${CHART_HEIGHT + lanesHeight}`);
  svg.setAttribute("height", CHART_HEIGHT + lanesHeight);
  for (const tick of axis.ticks) {
    const y = scaleY(tick);
    svg.append(createSvgElement("line", { class: "grid", x1: left, x2: width - right, y1: y, y2: y }));
    svg.append(createSvgElement("text", { x: left - 6, y: y + 4, "text-anchor": "end" }, String(tick)));
  }
  const ticks = tickStep ? Array.from({ length: roundCount / tickStep + 1 }, (_, n) => n * tickStep) : listLinearTicks(0, roundCount, 8);
  for (const tick of ticks.filter((n) => n <= roundCount && Number.isInteger(n))) {
    const position = { x: scaleX(tick), y: CHART_HEIGHT - 6, "text-anchor": "middle" };
    svg.append(createSvgElement("text", position, formatTick(tick)));
  }
  for (const { points, color, isDashed, segments = [points] } of [...series].reverse()) {
    const style = `stroke: ${color}; stroke-dasharray: ${isDashed ? "4 5" : "none"}`;
    for (const segment of segments) {
      // The first point is doubled, so that a segment of one point shows as a dot.
      const path = [segment[0], ...segment].map(([round, value]) => `${scaleX(round)},${scaleY(value)}`).join(" ");
      svg.append(createSvgElement("polyline", { class: "series", points: path, style }));
    }
  }
  bindCursor(svg, readout, series, options, scaleX);
  return svg;
}

// Returns the runs of consecutive points that have a value.
function splitAtMissingValues(points) {
  const segments = [[]];
  for (const point of points) {
    if (isMissing(point[1])) segments.push([]);
    else segments.at(-1).push(point);
  }
  return segments.filter((segment) => segment.length);
}

// Appends a chart that follows its section's width, or hides the section if nothing was measured.
// `options.limit` is a horizontal line: {label, value}. `options.notes` has text for the readout, by round.
function appendChart(sectionId, allSeries, options) {
  const series = allSeries
    .map((one) => ({ ...one, points: one.points.filter(([round, value]) => round >= 0 && !isMissing(value)) }))
    .filter(({ points }) => points.length);
  if (!series.length) {
    getElement(sectionId).hidden = true;
    return;
  }
  if (options.limit?.value) {
    const points = [0, options.roundCount].map((round) => [round, options.limit.value]);
    series.push({ label: options.limit.label, color: "var(--failed)", isDashed: true, points });
  }
  const container = createElement("div", "chart");
  const readout = createElement("output", "readout");
  const legend = createElement("div", "legend", ...series.map(({ color, label }) => createLegendItem(color, label)));
  // The observed element has no height, so that drawing does not notify the observer again.
  const ruler = createElement("div", "");
  getElement(sectionId).append(ruler, container, legend, readout);
  new ResizeObserver(() => container.replaceChildren(drawChart(ruler.clientWidth, readout, series, options))).observe(ruler);
}
