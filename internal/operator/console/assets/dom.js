// Element builders. Strings only ever become text nodes or attribute values, so
// users' text cannot turn into markup.

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";
const USER_STATE_ATTRIBUTES = ["disabled", "open"];

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      element[`on${name}`] = value;
    } else if (value !== undefined && value !== false) {
      element.setAttribute(name, value === true ? "" : value);
    }
  }
  setChildren(element, children);
  return element;
}

/** Replaces the children of element. Arrays are flattened; false, null and undefined are skipped. */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child !== false && child !== null && child !== undefined));
}

/** Is setChildren for a periodic redraw. It keeps the existing nodes, and with them the focus, selection and scroll position. */
export function updateChildren(element, ...children) {
  patchChildren(element, createElement("div", {}, children));
}

function patchChildren(target, source) {
  const [previous, next] = [[...target.childNodes], [...source.childNodes]];
  for (const [index, child] of next.entries()) {
    if (previous[index]?.nodeName === child.nodeName) {
      patchNode(previous[index], child);
    } else {
      target.insertBefore(child, previous[index] ?? null);
      previous[index]?.remove();
    }
  }
  for (const child of previous.slice(next.length)) {
    child.remove();
  }
}

function patchNode(target, source) {
  if (target.nodeType === Node.TEXT_NODE) {
    if (target.data !== source.data) {
      target.data = source.data;
    }
    return;
  }
  for (const name of new Set([...target.getAttributeNames(), ...source.getAttributeNames()])) {
    if (name === "style") {
      target.style.cssText = source.style.cssText; // The content security policy forbids setting the attribute.
    } else if (source.hasAttribute(name)) {
      target.setAttribute(name, source.getAttribute(name));
    } else if (!USER_STATE_ATTRIBUTES.includes(name)) {
      target.removeAttribute(name);
    }
  }
  target.onclick = source.onclick;
  patchChildren(target, source);
}

/** Creates an HTML element. An attribute whose value is a function is an event listener. */
export function createElement(tag, attributes = {}, ...children) {
  return populateElement(document.createElement(tag), attributes, children);
}

/** Is createElement for SVG. */
export function createSvg(tag, attributes = {}, ...children) {
  return populateElement(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}
