// The dialog with one site's history.

const TICK_MINUTES = [1, 2, 5, 10, 15, 30, 60, 120, 240, 360, 720, 1440, 2880, 5760, 10080];
const MAX_TICK_COUNT = 5;
const MAX_BAND_COUNT = 4;
const ROUTINE_EVENTS = ["recovered", "sequencer", "model", "manifest", "reload", "holders joined"];
// Each chart has a title, a unit, its digits, and the label of each of its columns.
const HISTORY_CHARTS = [
  ["Score", "points", 0, { score: "score", min_score: "lowest", score_gain: "gain from the mesh" }],
  ["Power loss", "dB", 2, { power_loss_db: "loss", power_loss_gain_db: "saved by the mesh" }],
  ["Beams", "for each request", 1, { measured_beam_count: "measured", beam_set_size: "in a set" }],
  ["Labels and commits", "in each step", 0, { label_count: "labels", commit_count: "commits", late_round_count: "late rounds" }],
];

function formatTime(unixSeconds, fields) {
  return new Date(1000 * unixSeconds).toLocaleString("en-GB", fields);
}

function createSection(id, title, caption, ...children) {
  const heading = createElement("h2", "", title, " ", createElement("small", "", caption));
  return Object.assign(createElement("section", "", heading, ...children), { id });
}

// The charts count minutes from a tick that is a round number in local time.
function createTimeAxis({ rows, events, step_minutes: stepMinutes }) {
  const spanMinutes = (rows.at(-1).time - rows[0].time) / 60 + stepMinutes;
  const tickStep = TICK_MINUTES.find((minutes) => minutes * MAX_TICK_COUNT >= spanMinutes) ?? Math.ceil(spanMinutes / MAX_TICK_COUNT);
  const localTime = rows[0].time - 60 * new Date(1000 * rows[0].time).getTimezoneOffset();
  const origin = rows[0].time - (localTime % (60 * Math.min(tickStep, 1440)));
  const convertTime = (time) => (time - origin) / 60;
  const [day, clock] = [{ day: "numeric", month: "short" }, { hour: "2-digit", minute: "2-digit" }];
  const bands = events.filter(({ kind, time }) => !ROUTINE_EVENTS.includes(kind) && time >= origin).slice(-MAX_BAND_COUNT);
  const options = {
    roundCount: convertTime(rows.at(-1).time) + stepMinutes * 1.2,
    tickStep,
    formatTick: (minutes) => formatTime(origin + 60 * minutes, tickStep >= 1440 ? day : clock),
    formatRound: (minutes) => formatTime(origin + 60 * minutes, { ...day, ...clock }),
    events: bands.map(({ kind, time }) => {
      const start = Math.floor(convertTime(time) / stepMinutes) * stepMinutes;
      return { kind, round_range: [start, start + stepMinutes - 1] };
    }),
  };
  return [convertTime, options];
}

// A step in which the node did not run breaks the line.
function listHistoryPoints({ rows, step_minutes: stepMinutes }, column, convertTime) {
  return rows.flatMap((row, index) => {
    const point = [convertTime(row.time), row[column]];
    return index && row.time - rows[index - 1].time > 60 * stepMinutes ? [[point[0], null], point] : [point];
  });
}

function showHistory(history) {
  const container = getElement("site-history");
  const timeFields = { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", second: "2-digit" };
  const rows = history.events.toReversed().map(({ time, kind, detail }) => {
    return [formatTime(time, timeFields), createElement("span", ROUTINE_EVENTS.includes(kind) ? "" : "failed", kind), detail];
  });
  const caption = history.omitted_event_count ? `newest first; ${formatNumber(history.omitted_event_count)} earlier ones are omitted` : "newest first";
  container.replaceChildren(createSection("site-events", "Events", rows.length ? caption : "none in this time", ...(rows.length ? [createTable(["time", "event", "detail"], rows)] : [])));
  if (!history.rows.length) return;
  const [convertTime, axis] = createTimeAxis(history);
  HISTORY_CHARTS.forEach(([title, unit, digits, columns], index) => {
    container.append(createSection(`site-chart-${index}`, title, unit.replace("step", `${history.step_minutes} min`)));
    const series = Object.entries(columns).map(([column, label], rank) => {
      const points = listHistoryPoints(history, column, convertTime);
      return { label, color: PALETTE[rank], points, segments: splitAtMissingValues(points) };
    });
    appendChart(`site-chart-${index}`, series, { ...axis, digits, isZeroBased: true });
  });
}

class SiteDialog {
  constructor() {
    this.dialog = getElement("site");
    getElement("site-close").onclick = () => this.dialog.close();
    getElement("site-refresh").onclick = getElement("site-range").oninput = () => this.loadHistory();
    this.dialog.onclose = () => this.abortController.abort();
  }

  openSite(id, description) {
    this.id = id;
    getElement("site-name").textContent = id;
    getElement("site-state").textContent = description;
    if (!this.dialog.open) this.dialog.showModal();
    this.loadHistory();
  }

  async loadHistory() {
    this.abortController?.abort();
    const { signal } = (this.abortController = new AbortController());
    const progress = Object.assign(getElement("site-progress"), { className: "muted", textContent: "Asking the node through the mesh…" });
    getElement("site-history").replaceChildren();
    try {
      showHistory(await fetchJson(`api/history?${new URLSearchParams({ node: this.id, since: getElement("site-range").value })}`, signal));
      progress.textContent = "";
    } catch (error) {
      if (!signal.aborted) Object.assign(progress, { className: "failed", textContent: error.message });
    }
  }
}
