/** @import {LookupResult} from "./types.js" */
import { describeError, fetchJson, startPolling } from "./api.js";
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

/**
 * Handles the lookup form. A result stays current while it is open, and any edit of the query closes it.
 * The fragment of the page's URL holds the open query, so that a reload repeats it.
 */
export function connectLookupForm() {
  const input = /** @type {HTMLInputElement} */ (getElement("lookup-query"));
  const result = getElement("lookup-result");
  let controller = new AbortController();
  const openResult = () => {
    controller.abort();
    controller = new AbortController();
    const [query, signal] = [input.value, controller.signal];
    history.replaceState(null, "", `#${new URLSearchParams({ query })}`);
    setContent("lookup-result", createElement("p", { class: "note" }, "Looking up…"));
    result.hidden = false;
    startPolling(async () => {
      const elements = await fetchResultElements(query);
      if (!signal.aborted) setContent("lookup-result", ...elements);
    }, signal);
  };
  input.addEventListener("input", () => {
    controller.abort();
    history.replaceState(null, "", location.pathname + location.search);
    setContent("lookup-result");
    result.hidden = true;
  });
  getElement("lookup-form").addEventListener("submit", (event) => {
    event.preventDefault();
    openResult();
  });
  input.value = new URLSearchParams(location.hash.slice(1)).get("query") ?? "";
  if (input.value !== "") openResult();
}
