// The colour modes of the map. A mode has `getColor(nodeIndex)` and the elements of its legend.

const SCORE_COLORS = ["#46327e", "#3f4a8a", "#365c8d", "#2b748e", "#228b8d", "#1fa187", "#3dbc74", "#7ad151", "#c8dd22"];
const GAIN_COLORS = ["#c0392b", "#d6604d", "#eb9078", "#e3bcb0", "#b9bfc9", "#9ec3e0", "#67a5d4", "#3b82c4", "#1d5aa8"];
const UNKNOWN_COLOR = "#8b95a566";

function createRampMode(colors, low, high, getValue) {
  const swatch = createElement("i", "ramp");
  swatch.style.background = `linear-gradient(to right, ${colors})`;
  const getColor = (index) => {
    const value = getValue(index);
    const rank = Math.floor(((value - low) / (high - low)) * colors.length);
    return isMissing(value) ? UNKNOWN_COLOR : colors[clampValue(rank, 0, colors.length - 1)];
  };
  return { getColor, legend: [createElement("span", "", String(low), swatch, `${high} points`)] };
}

function createCategoryMode(values, getCategory) {
  const categories = [...new Set(values)].sort();
  const palette = listDistinctColors(categories.length);
  const colors = new Map(categories.map((category, index) => [category, palette[index]]));
  const legend = categories.map((category) => createLegendItem(colors.get(category), category));
  return { getColor: (index) => colors.get(getCategory(index)), legend };
}
