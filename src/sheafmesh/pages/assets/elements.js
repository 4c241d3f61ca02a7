// DOM and formatting helpers. Strings enter the page only as text nodes, never as markup.
"use strict";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const SYSTEMS = ["mesh", "local", "central"];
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

function computeDistance(first, second) {
  return Math.hypot(first[0] - second[0], first[1] - second[1]);
}

// Beyond the palette, hues are evenly spaced and adjacent ones differ in lightness.
function listDistinctColors(count) {
  if (count <= PALETTE.length) return PALETTE;
  return Array.from({ length: count }, (_, index) => `oklch(${[0.5, 0.8, 0.65][index % 3]} 0.16 ${(360 * index) / count})`);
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

function createButton(label, onclick) {
  return Object.assign(createElement("button", "link", label), { type: "button", onclick });
}

function createBadge(verdict) {
  return createElement("span", `badge ${verdict.replace(" ", "-")}`, verdict);
}

function createLegendItem(color, label) {
  const swatch = createElement("i", "");
  swatch.style.background = color;
  return createElement("span", "", swatch, label);
}

// A heading that starts with "#" is numeric. On a narrow screen, each cell shows its `data-label`.
function createRow(tag, headings, cells) {
  const elements = cells.map((cell, index) => createElement(tag, headings[index][0] === "#" ? "number" : "", cell));
  elements.forEach((element, index) => (element.dataset.label = headings[index].replace("#", "")));
  return createElement("tr", "", ...elements);
}

// The table scrolls in its own box, which the keyboard can reach.
function createTable(headings, rows) {
  const head = createElement("thead", "", createRow("th", headings, headings.map((heading) => heading.replace("#", ""))));
  const body = createElement("tbody", "", ...rows.map((cells) => createRow("td", headings, cells)));
  return Object.assign(createElement("div", "table", createElement("table", "", head, body)), { tabIndex: 0 });
}

// Appends a table to a section, or hides the section if there are no rows.
function appendTable(sectionId, headings, rows) {
  getElement(sectionId).append(createTable(headings, rows));
  getElement(sectionId).hidden = rows.length === 0;
}

function formatName(name) {
  return name.replaceAll("_", " ");
}

function describeEvent({ kind, targets, round_range: [first, last] }) {
  return `${formatName(kind)} of ${targets.join(", ") || "all nodes"}, rounds ${first} to ${last}`;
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
