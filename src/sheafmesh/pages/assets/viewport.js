// Zooming and panning of a canvas by mouse and by touch. The picture always covers the canvas.

const MAX_ZOOM = 60;
const MAX_TAP_PIXELS = 6;

class Viewport {
  // `onChange()` redraws, and `onTap(x, y)` gets a click or a tap that was not a drag.
  constructor(canvas, onChange, onTap) {
    Object.assign(this, { canvas, onChange, zoom: 1, offset: [0, 0] });
    const pointers = new Map();
    let movedPixels = 0;
    canvas.onwheel = (event) => {
      if (!event.ctrlKey && !event.metaKey) return;
      event.preventDefault();
      this.zoomBy(Math.exp(-event.deltaY / 300), [event.offsetX, event.offsetY]);
    };
    canvas.onpointerdown = (event) => {
      movedPixels = pointers.size ? Infinity : 0;
      pointers.set(event.pointerId, [event.offsetX, event.offsetY]);
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.addEventListener("pointermove", (event) => {
      const [previous, point] = [pointers.get(event.pointerId), [event.offsetX, event.offsetY]];
      if (!previous) return;
      pointers.set(event.pointerId, point);
      movedPixels += computeDistance(point, previous);
      const pivot = [...pointers.values()].find((other) => other !== point);
      if (pivot) this.zoomBy(computeDistance(point, pivot) / Math.max(computeDistance(previous, pivot), 1), pivot);
      else this.panBy(point.map((value, axis) => value - previous[axis]));
    });
    canvas.onpointerup = canvas.onpointercancel = (event) => {
      const wasDown = pointers.delete(event.pointerId);
      if (wasDown && event.type === "pointerup" && movedPixels < MAX_TAP_PIXELS) onTap(event.offsetX, event.offsetY);
    };
  }

  get size() {
    return [this.canvas.clientWidth, this.canvas.clientHeight];
  }

  // Converts a point of the unzoomed picture to the canvas.
  transformPoint(point) {
    return point.map((value, axis) => value * this.zoom + this.offset[axis]);
  }

  zoomBy(factor, center = this.size.map((pixels) => pixels / 2)) {
    const ratio = clampValue(this.zoom * factor, 1, MAX_ZOOM) / this.zoom;
    this.zoom *= ratio;
    this.panBy(center.map((value, axis) => (value - this.offset[axis]) * (1 - ratio)));
  }

  panBy(shift) {
    this.offset = this.size.map((pixels, axis) => clampValue(this.offset[axis] + shift[axis], pixels * (1 - this.zoom), 0));
    // A swipe scrolls the page while there is nothing to pan.
    this.canvas.style.touchAction = this.zoom > 1.001 ? "none" : "pan-y";
    this.onChange();
  }

  revealPoint(point) {
    const isVisible = point.every((value, axis) => value >= 0 && value <= this.size[axis]);
    if (!isVisible) this.panBy(point.map((value, axis) => this.size[axis] / 2 - value));
  }
}
