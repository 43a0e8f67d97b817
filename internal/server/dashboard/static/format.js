// Conversions of values to text and colors.

const maxIndentDepth = 8;

export function formatCount(count) {
  return Math.round(count).toLocaleString("en-US");
}

/** Keeps at least three significant digits, so only 0 reads "0". */
export function formatAmount(amount) {
  return Math.abs(amount) >= 100 ? formatCount(amount) : amount.toLocaleString("en-US", { maximumSignificantDigits: 3 });
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** Rounds down, so only a whole reads "100%". The addend covers the floating-point error of 100 * 0.58. */
export function formatPercent(fraction) {
  return `${Math.floor(100 * fraction + 1e-13)}%`;
}

export function formatDuration(seconds) {
  if (seconds < 60) {
    return `${seconds.toFixed(seconds < 10 ? 1 : 0)} s`;
  }
  const minutes = Math.round(seconds / 60);
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** Returns a color from red at lead 0, through yellow and green, to blue at maxLead. */
export function getLeadColor(lead, maxLead) {
  const fraction = maxLead === 0 ? 0.65 : lead / maxLead;
  return `oklch(${0.68 + 0.16 * Math.sin(Math.PI * fraction)} 0.16 ${25 + 245 * fraction})`;
}

/**
 * Replaces the escapes of JSON text, which may be incomplete, by their characters.
 * Those of escapeControlCharacters stay escaped.
 */
export function decodeEscapes(text) {
  return escapeControlCharacters(text
    .replace(/\\(?:u[\da-fA-F]{4}|["\\/bfnrt])/g, (escape) => JSON.parse(`"${escape}"`))
    .replaceAll("\r\n", "\n"));
}

/** Also escapes unpaired surrogates, the BOM, and bidirectional overrides, which would reverse the digits after them. */
export function escapeControlCharacters(text) {
  return text.replace(/(?![\n\t])[\p{Cc}\p{Cs}\u202a-\u202e\u2066-\u2069\ufeff]/gu, escapeCharacter);
}

/** Also escapes all whitespace but single inner spaces, because ids may differ in nothing else. */
export function formatAgentID(id) {
  return escapeControlCharacters(id.replace(/[^\S ]|\u200b|(?<!\S) | (?!\S)/g, escapeCharacter));
}

function escapeCharacter(character) {
  return `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
}

/**
 * Returns the indented text of each value in a record, by key. It works on
 * tokens, because JSON.parse would round large integers and drop duplicate keys.
 */
export function splitRecord(recordText) {
  const fields = {};
  let key = null;
  let depth = 0;
  const breakLine = () => `\n${"  ".repeat(Math.min(depth, maxIndentDepth))}`;
  for (const [token] of recordText.trim().slice(1, -1).matchAll(/"[^"\\]*(?:\\.[^"\\]*)*"|\{\}|\[\]|[^"{}[\],:]+|./gs)) {
    if (key === null) {
      key = JSON.parse(token);
    } else if (depth === 0 && token === ":") {
      fields[key] = "";
    } else if (depth === 0 && token === ",") {
      key = null;
    } else if (token === "{" || token === "[") {
      depth++;
      fields[key] += token + breakLine();
    } else if (token === "}" || token === "]") {
      depth--;
      fields[key] += breakLine() + token;
    } else if (token === ",") {
      fields[key] += token + breakLine();
    } else {
      fields[key] += token === ":" ? ": " : token;
    }
  }
  return fields;
}
