/** @import {LookupResult} from "./types.js" */
import { describeError, fetchJson } from "./api.js";
import { createElement, getElement, setContent } from "./dom.js";

/** @param {string} query */
async function fetchResultElements(query) {
  try {
    /** @type {LookupResult} */
    const { title, rows } = await fetchJson(`api/lookup?${new URLSearchParams({ query })}`);
    const entries = rows.flatMap(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]);
    return [createElement("h2", {}, title), createElement("dl", {}, ...entries)];
  } catch (error) {
    return [createElement("p", { class: "error" }, describeError(error))];
  }
}

/** Handles the lookup form. Emptying the field closes the result. */
export function connectLookupForm() {
  const input = /** @type {HTMLInputElement} */ (getElement("lookup-query"));
  const result = getElement("lookup-result");
  input.addEventListener("input", () => {
    if (input.value === "") result.hidden = true;
  });
  getElement("lookup-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const query = input.value;
    const elements = await fetchResultElements(query);
    if (input.value !== query) return;
    setContent("lookup-result", ...elements);
    result.hidden = false;
  });
}
