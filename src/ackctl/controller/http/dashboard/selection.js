// The filter. A cluster must match every term, in any case.

import { formatLabels, getSeverity } from "./elements.js";

export function selectClusters(clusters, filter) {
  const patterns = filter.split(/\s+/).filter(Boolean).map(compilePattern);
  return clusters.filter((cluster) => {
    const texts = [
      cluster.name,
      cluster.state,
      cluster.writes,
      getSeverity(cluster),
      ...formatLabels(cluster),
      ...cluster.rollouts,
      ...cluster.instances.map(({ host }) => host),
    ];
    return patterns.every((pattern) => texts.some((text) => pattern?.test(text)));
  });
}

// A shell pattern or a key=value label matches a whole text, as in the CLI. Any other term matches a part.
// Returns null for a reversed range such as [9-0], which matches nothing.
function compilePattern(term) {
  const source = term.replace(/\[(!?)([\w.-]+)\]|\*+|\W/g, (token, negation, characters) => {
    if (characters) return `[${negation && "^"}${characters}]`;
    return token.startsWith("*") ? ".*" : token === "?" ? "." : `\\${token}`;
  });
  try {
    return new RegExp(/[*?[=]/.test(term) ? `^${source}$` : source, "i");
  } catch {
    return null;
  }
}
