// Changes the page in place, so that selected text and the keyboard focus survive a refresh.

// Siblings whose order can change have a `data-key`. The others are paired in their order.
function getKey(node) {
  return `${node.nodeName} ${node.dataset?.key ?? ""}`;
}

function isInUse(node) {
  return node.contains(document.activeElement) || getSelection().containsNode(node, true);
}

export function updateChildren(parent, children) {
  const unusedNodes = Map.groupBy(parent.childNodes, getKey);
  const nodes = children.map((child) => {
    const current = unusedNodes.get(getKey(child))?.shift();
    if (current) updateNode(current, child);
    return current ?? child;
  });
  for (const node of [...unusedNodes.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    // A move would end the focus or the selection, so the nodes before this one move instead.
    if (node !== next && node.parentNode === parent && isInUse(node)) {
      while (next !== node) {
        next = next.nextSibling;
        next.previousSibling.remove();
      }
    }
    if (node === next) next = next.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function updateNode(current, node) {
  if (current.isEqualNode(node)) return;
  if (current instanceof Text) return updateText(current, node.data);
  for (const name of current.getAttributeNames()) if (!node.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of node.attributes) current.setAttribute(name, value);
  updateChildren(current, [...node.childNodes]);
}

// A selection keeps the common prefix and suffix.
function updateText(node, text) {
  const maxLength = Math.min(node.length, text.length);
  let prefixLength = 0;
  let suffixLength = 0;
  while (prefixLength < maxLength && node.data[prefixLength] === text[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < maxLength && node.data.at(-1 - suffixLength) === text.at(-1 - suffixLength)) suffixLength++;
  node.replaceData(prefixLength, node.length - prefixLength - suffixLength, text.slice(prefixLength, text.length - suffixLength));
}
