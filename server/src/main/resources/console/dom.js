// Builds and updates the DOM. Strings become text nodes only, so a user's text is never parsed as markup.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const HANDLER_NAMES = ['onclick', 'onchange', 'onsubmit'];

function populate(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (HANDLER_NAMES.includes(name)) element[name] = value;
    else if (value !== false && value != null) element.setAttribute(name, value === true ? '' : value);
  }
  element.append(...flattenChildren(children));
  return element;
}

function flattenChildren(children) {
  return children.flat(Infinity).filter((child) => child != null && child !== false);
}

/** Creates an element from a selector such as `td.number.muted`, optional attributes, and children. */
export function html(selector, ...rest) {
  const [tag, ...classNames] = selector.split('.');
  const element = document.createElement(tag);
  if (classNames.length > 0) element.className = classNames.join(' ');
  const hasAttributes = rest[0]?.constructor === Object;
  return populate(element, hasAttributes ? rest[0] : {}, hasAttributes ? rest.slice(1) : rest);
}

export function svg(tag, attributes, ...children) {
  return populate(document.createElementNS(SVG_NAMESPACE, tag), attributes, children);
}

/** A button is never reused for another action, nor an element with `data-key` for another item. */
const getKey = (node) => node.dataset?.key ?? (node.nodeName === 'BUTTON' ? node.textContent : undefined);

/** Makes `children` the content of `parent`. Unchanged nodes stay, so that a refresh keeps focus and selection. */
export function updateChildren(parent, ...children) {
  const nodes = flattenChildren(children).map((child) => (child instanceof Node ? child : new Text(child)));
  const keys = new Set(nodes.map(getKey)).add(undefined);
  for (const child of [...parent.childNodes]) if (!keys.has(getKey(child))) child.remove();
  nodes.forEach((node, index) => {
    const existing = parent.childNodes[index];
    if (!existing || getKey(existing) !== getKey(node)) parent.insertBefore(node, existing ?? null);
    else if (existing.nodeName !== node.nodeName) existing.replaceWith(node);
    else if (node instanceof Element) updateElement(existing, node);
    else if (existing.data !== node.data) existing.data = node.data;
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

function updateElement(existing, element) {
  for (const name of existing.getAttributeNames()) {
    if (!element.hasAttribute(name)) existing.removeAttribute(name);
  }
  for (const { name, value } of element.attributes) {
    if (existing.getAttribute(name) !== value) existing.setAttribute(name, value);
  }
  for (const name of HANDLER_NAMES) existing[name] = element[name];
  updateChildren(existing, ...element.childNodes);
}
