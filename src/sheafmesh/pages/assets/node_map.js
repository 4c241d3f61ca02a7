// A map of nodes on a canvas, with zooming, a tooltip, and selection by pointer or keyboard.
// It draws one path per colour, to stay fast with 12,000 nodes. A subclass has these members:
//   selectedIndex, selectNode(index)   the selected node, or -1
//   describeNode(index)                the lines of its tooltip
//   drawPicture(context)               sets `points` to each node's position in CSS pixels, and draws

const AREA_COLOR = "#8b95a516";
const CUT_COLOR = "#e5484d";
const SELECTION_COLOR = "#ef8a17";
const MAP_PADDING = 18;
const HOVER_RADIUS = 12;
const TAP_RADIUS = 24;
const ZOOM_STEP = 1.6;
const ARROW_DIRECTIONS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

class NodeMap {
  constructor() {
    this.canvas = getElement("map");
    this.viewport = new Viewport(this.canvas, () => this.drawFrame(), (x, y) => this.tapNode(this.findNode([x, y], TAP_RADIUS)));
    getElement("map-zoom-in").onclick = () => this.viewport.zoomBy(ZOOM_STEP);
    getElement("map-zoom-out").onclick = () => this.viewport.zoomBy(1 / ZOOM_STEP);
    getElement("map-reset").onclick = this.canvas.ondblclick = () => this.viewport.zoomBy(0);
    this.canvas.onpointerleave = hideTooltip;
    this.canvas.onpointermove = (event) => {
      const index = event.buttons ? -1 : this.findNode([event.offsetX, event.offsetY], HOVER_RADIUS);
      if (index >= 0) showTooltip(event, this.describeNode(index));
      else hideTooltip();
    };
    this.canvas.onkeydown = (event) => {
      if (event.key === "Escape") this.selectNode(-1);
      if (event.key === "Enter") this.tapNode(this.selectedIndex);
      if (event.key in ARROW_DIRECTIONS) this.selectNode(this.findNextNode(ARROW_DIRECTIONS[event.key]));
      if (event.key in ARROW_DIRECTIONS || event.key === "Enter") event.preventDefault();
    };
    new ResizeObserver(() => this.viewport.panBy([0, 0])).observe(this.canvas);
  }

  tapNode(index) {
    this.selectNode(index);
  }

  // Returns the index of the node that is nearest to `point`, or -1 if none is within `radius`.
  findNode(point, radius) {
    const index = findMinimumIndex(this.points.map((other) => computeDistance(point, other)));
    return this.points.length && computeDistance(point, this.points[index]) <= radius ? index : -1;
  }

  // Returns the nearest node in `direction` from the selected one, or the most central node if none is selected.
  findNextNode(direction) {
    const origin = this.points[this.selectedIndex];
    if (!origin) return this.findNode(this.viewport.size.map((pixels) => pixels / 2), Infinity);
    const costs = this.points.map((point) => {
      const advance = (point[0] - origin[0]) * direction[0] + (point[1] - origin[1]) * direction[1];
      return advance > 0 ? computeDistance(point, origin) ** 2 / advance : Infinity;
    });
    const index = findMinimumIndex(costs);
    return costs[index] < Infinity ? index : this.selectedIndex;
  }

  // Returns the function from coordinates within `extent` to CSS pixels, and the pixels of one unit.
  createProjection(extent) {
    const { size, zoom } = this.viewport;
    const unit = Math.min(...size.map((pixels, axis) => (pixels - 2 * MAP_PADDING) / extent[axis]));
    const center = (point) => point.map((value, axis) => size[axis] / 2 + (value - extent[axis] / 2) * unit);
    return [(point) => this.viewport.transformPoint(center(point)), unit * zoom];
  }

  drawFrame() {
    const { canvas } = this;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    const context = canvas.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    this.drawPicture(context);
  }

  // A shape is "disc", "square" or "cross". Crosses are red, and above the others.
  drawNodes(context, indices, radius, getColor, getShape) {
    const paths = new Map();
    const crossPath = new Path2D();
    for (const index of indices) {
      const [[x, y], shape] = [this.points[index], getShape(index)];
      if (shape === "cross") {
        for (const sign of [1, -1]) {
          crossPath.moveTo(x - radius, y - sign * radius);
          crossPath.lineTo(x + radius, y + sign * radius);
        }
        continue;
      }
      const color = getColor(index);
      if (!paths.has(color)) paths.set(color, new Path2D());
      const path = paths.get(color);
      path.moveTo(x + radius, y);
      if (shape === "square") path.rect(x - radius, y - radius, 2 * radius, 2 * radius);
      else path.arc(x, y, radius, 0, 2 * Math.PI);
    }
    for (const [color, path] of paths) {
      context.fillStyle = color;
      context.fill(path);
    }
    Object.assign(context, { strokeStyle: CUT_COLOR, lineWidth: Math.min(radius / 2, 2) });
    context.stroke(crossPath);
  }

  drawRing(context, index, color, radius) {
    Object.assign(context, { strokeStyle: color, lineWidth: 1.75 });
    context.beginPath();
    context.arc(...this.points[index], radius, 0, 2 * Math.PI);
    context.stroke();
  }
}
