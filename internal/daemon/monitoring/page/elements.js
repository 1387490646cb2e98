export const findElement = (selector) => document.querySelector(selector);
export const sumValues = (rows) => rows.reduce((sum, row) => sum + row.value, 0);
export const formatCount = (count) => count.toLocaleString("en");
export const formatShare = (part, total) => `${total > 0 ? Math.round((100 * part) / total) : 0}%`;

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB", "EB"];
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  return `${Number((byteCount / 1000 ** exponent).toPrecision(3))} ${units[exponent]}`;
}

export function createElement(tagName, ...children) {
  const element = document.createElement(tagName);
  element.append(...children);
  return element;
}

export function setColor(element, color) {
  element.style.setProperty("--color", color);
  return element;
}

export function renderDefinitions(selector, definitions) {
  findElement(selector).replaceChildren(
    ...definitions.map(([term, text]) => createElement("div", createElement("dt", term), createElement("dd", text))),
  );
}

export function renderBars(selector, rows, formatValue) {
  findElement(selector).hidden = rows.length === 0;
  findElement(`${selector} .bars`).replaceChildren(
    ...rows.flatMap(({ label, value, color }) => {
      const bar = setColor(createElement("div"), color);
      bar.className = "bar";
      bar.style.setProperty("--share", formatShare(value, sumValues(rows)));
      return [createElement("span", label), bar, createElement("span", formatValue(value))];
    }),
  );
}

export function renderTable(selector, headings, rows) {
  const createRow = (tagName, cells) => createElement("tr", ...cells.map((cell) => createElement(tagName, cell)));
  findElement(selector).hidden = rows.length === 0;
  findElement(`${selector} table`).replaceChildren(createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}
