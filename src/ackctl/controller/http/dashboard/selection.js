// The CLI's selection: any of the names or shell patterns, and all of the key=value labels.
// A pattern also selects the clusters on a matching host, and those in a matching state.

import { formatLabels, getSeverity } from "./elements.js";

export function selectClusters(clusters, filter) {
  const terms = filter.split(/\s+/).filter(Boolean);
  const labels = terms.filter((term) => term.includes("="));
  const patterns = terms.filter((term) => !term.includes("=")).map(compilePattern);
  return clusters.filter((cluster) => {
    const names = [cluster.name, cluster.state, getSeverity(cluster), ...cluster.instances.map(({ host }) => host)];
    const isNamed = !patterns.length || patterns.some((pattern) => names.some((name) => pattern?.test(name)));
    return isNamed && labels.every((label) => formatLabels(cluster).includes(label));
  });
}

// Returns null for a reversed range such as [9-0], which matches nothing.
function compilePattern(pattern) {
  const source = pattern.replace(/\[(!?)([\w.-]+)\]|\*+|\W/g, (token, negation, characters) => {
    if (characters) return `[${negation && "^"}${characters}]`;
    return token.startsWith("*") ? ".*" : token === "?" ? "." : `\\${token}`;
  });
  try {
    return new RegExp(`^${source}$`);
  } catch {
    return null;
  }
}
