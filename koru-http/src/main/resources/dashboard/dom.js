// DOM construction. Strings always become text nodes, so no server data is parsed as markup.

/** @typedef {Node | string} Content */

/** @param {string} id */
export function getElement(id) {
  const element = document.getElementById(id);
  if (element === null) {
    throw new Error(`the page has no element with id ${id}`);
  }
  return element;
}

/** @param {string} id */
export function getInput(id) {
  return /** @type {HTMLInputElement} */ (getElement(id));
}

/**
 * @param {string} tag
 * @param {string} className
 * @param {Content[]} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/**
 * Sets the children of an element. It keeps the nodes that it can, which preserves the focus, a text selection and a
 * click in progress. The children must have no event listeners.
 * @param {string} id
 * @param {Content[]} children
 */
export function setContent(id, ...children) {
  const element = getElement(id);
  const updated = /** @type {HTMLElement} */ (element.cloneNode());
  updated.append(...children);
  const focused = element.contains(document.activeElement) ? document.activeElement : null;
  updateChildren(element, updated);
  if (focused && !focused.isConnected) {
    // Its row has moved.
    const successor = [...element.querySelectorAll(focused.tagName)].find((other) => hasSameIdentity(other, focused));
    /** @type {HTMLElement | undefined} */ (successor)?.focus({ preventScroll: true });
  }
}

/**
 * A link or button is never reused for another target.
 * @param {Node} first
 * @param {Node} second
 */
function hasSameIdentity(first, second) {
  return first instanceof Element && second instanceof Element
    ? first.tagName === second.tagName &&
        ["href", "value"].every((name) => first.getAttribute(name) === second.getAttribute(name))
    : first.nodeType === second.nodeType;
}

/**
 * Makes the children of `element` equal to those of `updated`, which can lose some.
 * @param {Element} element
 * @param {Element} updated
 */
function updateChildren(element, updated) {
  const currentNodes = [...element.childNodes];
  const updatedNodes = [...updated.childNodes];
  currentNodes.slice(updatedNodes.length).forEach((node) => node.remove());
  updatedNodes.forEach((node, index) => {
    const current = currentNodes.at(index);
    if (!current) {
      element.append(node);
    } else if (current.isEqualNode(node)) {
      return;
    } else if (current instanceof HTMLElement && node instanceof HTMLElement && hasSameIdentity(current, node)) {
      updateAttributes(current, node);
      updateChildren(current, node);
    } else {
      current.replaceWith(node);
    }
  });
}

/**
 * @param {HTMLElement} element
 * @param {HTMLElement} updated
 */
function updateAttributes(element, updated) {
  for (const name of new Set([...element.getAttributeNames(), ...updated.getAttributeNames()])) {
    const value = updated.getAttribute(name);
    if (value === null) {
      element.removeAttribute(name);
    } else if (name === "style") {
      // The content security policy forbids setting the attribute.
      element.style.cssText = value;
    } else {
      element.setAttribute(name, value);
    }
  }
}

/**
 * @param {string[]} headers
 * @param {Content[][]} rows
 */
export function createTable(headers, rows) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headers), ...rows.map((cells) => createRow("td", cells)));
}

/**
 * Creates the part of a `.track` between two fractions of its width.
 * @param {string} className
 * @param {number} start
 * @param {number} end
 */
export function createSegment(className, start, end) {
  const [left, right] = [start, end].map((fraction) => 100 * Math.min(1, Math.max(0, fraction)));
  const segment = createElement("span", className);
  segment.style.left = `${left}%`;
  segment.style.width = `${right - left}%`;
  return segment;
}

/**
 * Creates a progress bar. It shows 100% only if `fraction` has reached 1.
 * @param {string} colorClass
 * @param {number} fraction
 */
export function createMeter(colorClass, fraction) {
  return createElement(
    "span",
    "meter",
    createElement("span", "track", createSegment(colorClass, 0, fraction)),
    `${Math.floor(100 * Math.min(1, fraction))}%`,
  );
}

/**
 * Creates an entry of a `.figures` list.
 * @param {string} label
 * @param {string} value
 */
export function createFigure(label, value, className = "", detail = "") {
  const description = createElement("dd", className, value, createElement("small", "muted", detail));
  return createElement("div", "", createElement("dt", "muted", label), description);
}

/**
 * Shows one of the `main` elements, or none.
 * @param {string | null} id
 */
export function showPage(id) {
  document.querySelectorAll("main").forEach((page) => (page.hidden = page.id !== id));
}

/**
 * Shows `text` in place of a page.
 * @param {string} text
 */
export function showMissing(text) {
  setContent("missing-text", text);
  showPage("missing");
}
