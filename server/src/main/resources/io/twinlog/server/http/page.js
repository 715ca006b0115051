export const byId = (id) => document.getElementById(id);
let token = "";

// Everything from the node goes into the page as text, never as markup.
export function show(id, textContent, className) {
  Object.assign(byId(id), { textContent }, className && { className });
}

// Each cell is its text and its class.
export function tableRow(cells) {
  const row = document.createElement("tr");
  for (const [textContent, className = ""] of cells) {
    Object.assign(row.insertCell(), { textContent, className });
  }
  return row;
}

export const number = (count) => [count === undefined ? "–" : Math.round(count).toLocaleString("en"), "number"];

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, bytes)) / 10));
  return `${(bytes / 1024 ** power).toLocaleString("en", { maximumSignificantDigits: 3 })} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// With a body it is a POST, which may have to wait for a failover.
export async function ask(path, body) {
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const post = body && { method: "POST", body: JSON.stringify(body) };
  const response = await fetch(path, { headers, cache: "no-store", signal: AbortSignal.timeout(body ? 10000 : 3000), ...post });
  const answer = await response.json();
  if (!response.ok) throw Object.assign(new Error(answer.error.message), { status: response.status });
  return answer;
}

export function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

onSubmit("login", () => (token = byId("token").value.trim()));
