// DOM and formatting helpers. Strings enter the page only as text nodes, never as markup.
"use strict";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const PALETTE = ["#3b78e7", "#ef8a17", "#17a589", "#b455c8", "#d64562", "#8c7a2b", "#22b3d6", "#7d8797"];

function isMissing(value) {
  return value === null || value === undefined;
}

function clampValue(value, low, high) {
  return Math.min(Math.max(value, low), high);
}

function findMinimumIndex(values) {
  return values.reduce((best, value, index) => (value < values[best] ? index : best), 0);
}

function getPaletteColor(index) {
  return PALETTE[index % PALETTE.length];
}

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function createBadge(verdict) {
  return createElement("span", `badge ${verdict.replace(" ", "-")}`, verdict);
}

function createLegendItem(color, label) {
  const swatch = createElement("i", "");
  swatch.style.background = color;
  return createElement("span", "", swatch, label);
}

// Appends a table to a section, or hides the section if there are no rows. A heading that starts with "#" is numeric.
function appendTable(sectionId, headings, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", "", ...cells.map((cell, i) => createElement(tag, headings[i][0] === "#" ? "number" : "", cell)));
  const head = createElement("thead", "", createRow("th", headings.map((heading) => heading.replace("#", ""))));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", cells)));
  getElement(sectionId).append(createElement("div", "table", createElement("table", "", head, body)));
  getElement(sectionId).hidden = rows.length === 0;
}

function formatNumber(value, digits = 0, unit = "") {
  if (isMissing(value)) return "–";
  return value.toLocaleString("en-US", { minimumFractionDigits: digits, maximumFractionDigits: digits }) + unit;
}

function formatShare(value, digits = 0) {
  return formatNumber(isMissing(value) ? null : 100 * value, digits, "%");
}

function showTooltip(event, lines) {
  const tooltip = getElement("tooltip");
  tooltip.textContent = lines.join("\n");
  tooltip.hidden = false;
  tooltip.style.left = `${Math.max(0, Math.min(event.clientX + 14, innerWidth - tooltip.offsetWidth - 20))}px`;
  tooltip.style.top = `${Math.min(event.clientY + 14, innerHeight - tooltip.offsetHeight - 4)}px`;
}

function hideTooltip() {
  getElement("tooltip").hidden = true;
}
