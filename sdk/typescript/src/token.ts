/**
 * Returns the elementwise maximum of two consistency tokens. A token is one base-36 timestamp per region, joined by ".".
 */
export function mergeTokens(first: string, second: string): string {
  const [left, right] = [parseToken(first), parseToken(second)];
  return Array.from({ length: Math.max(left.length, right.length) }, (_, region) => {
    const [a, b] = [left[region] ?? "", right[region] ?? ""];
    // Without leading zeros, the longer number is the greater. Timestamps can exceed 2^53.
    return a.length > b.length || (a.length === b.length && a > b) ? a : b;
  }).join(".");
}

export function isValidToken(token: string): boolean {
  return /^[0-9a-z]{0,13}(\.[0-9a-z]{0,13}){0,15}$/i.test(token);
}

function parseToken(token: string): string[] {
  if (!isValidToken(token)) {
    throw new SyntaxError(`consistency token ${JSON.stringify(token)} is malformed`);
  }
  return token.split(".").map((element) => element.toLowerCase().replace(/^0+/, ""));
}

/** Returns token without the elements that equal those of requestToken, which a node echoes. */
export function removeEchoedElements(token: string, requestToken: string): string {
  const echoed = parseToken(requestToken);
  return parseToken(token)
    .map((element, region) => (element === echoed[region] ? "" : element))
    .join(".");
}
