// A line plot of the last two minutes, in SVG.
export const SPAN_MS = 120_000;
const MARGIN = { left: 48, right: 14, top: 10, bottom: 22 };
const COLOURS = ["first", "second"];
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

function shape(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  Object.entries(attributes).forEach(([key, value]) => element.setAttribute(key, value));
  element.textContent = text;
  return element;
}

function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 10].find((step) => step * power >= value);
}

// Each sample has a time, and a number or nothing under each of the names. Nothing leaves a break in the line.
export function plot(svg, samples, names) {
  const { width, height } = svg.getBoundingClientRect();
  const now = performance.now();
  const top = roundUp(Math.max(1, ...samples.flatMap((sample) => names.map((name) => sample[name] ?? 0))));
  const x = (time) => width - MARGIN.right - ((now - time) / SPAN_MS) * (width - MARGIN.left - MARGIN.right);
  const y = (value) => height - MARGIN.bottom - (value / top) * (height - MARGIN.top - MARGIN.bottom);
  const grid = [0, top / 2, top].flatMap((value) => [
    shape("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y(value), y2: y(value) }),
    shape("text", { x: MARGIN.left - 6, y: y(value) + 4, "text-anchor": "end" }, short.format(value)),
  ]);
  const times = [120, 90, 60, 30, 0].map((ago) =>
    shape("text", { x: x(now - ago * 1000), y: height - 4, "text-anchor": "middle" }, ago ? `−${ago} s` : "now"));
  const lines = names.map((name, series) => {
    const steps = samples.map((sample, i) =>
      sample[name] == null ? "" : `${samples[i - 1]?.[name] == null ? "M" : "L"}${x(sample.time)},${y(sample[name])}h0`);
    return shape("path", { class: COLOURS[series], d: steps.join("") });
  });
  svg.replaceChildren(...grid, ...times, ...lines.reverse());
  svg.previousElementSibling.replaceChildren(...names.map((name, series) => {
    const latest = samples.at(-1)?.[name];
    const textContent = `● ${name} ${latest == null ? "–" : short.format(latest)}`;
    return Object.assign(document.createElement("span"), { className: COLOURS[series], textContent });
  }));
}
