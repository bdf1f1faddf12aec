// The address holds the view: #view/subject?name=value. So a reload, Back and a link restore it.

/** Returns { view, subject, parameters }. URLSearchParams leaves a malformed escape as it is. */
export function getRoute() {
  const [, view, subject = "", query = ""] = location.hash.match(/^#?([^/?]*)(?:\/([^?]*))?(?:\?(.*))?/);
  return { view, subject: new URLSearchParams(`subject=${subject}`).get("subject"), parameters: new URLSearchParams(query) };
}

/** Returns the current address with changes, which maps a parameter to a value, an array of values, or undefined. */
export function formatAddress(changes) {
  const { parameters } = getRoute();
  for (const [name, values] of Object.entries(changes)) {
    parameters.delete(name);
    for (const value of [values ?? []].flat()) {
      parameters.append(name, value);
    }
  }
  return `${location.hash.split("?")[0] || "#"}${parameters.size > 0 ? "?" : ""}${parameters}`;
}

/** Returns the values that the address has for names. */
export function getParameters(names) {
  const { parameters } = getRoute();
  return Object.fromEntries(names.map((name) => [name, parameters.get(name) ?? undefined]));
}

export function setParameters(changes) {
  location.hash = formatAddress(changes);
}
