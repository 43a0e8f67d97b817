// The token, and the Authorization header that the page derives from it.
//
// Any local user can listen on a loopback port once its server or tunnel has exited. So a server that the page reaches
// over loopback HTTP gets a signature of its challenge, which no later process accepts, and never the token. The token
// then stays out of sessionStorage too, which a page of the port's next owner could read.

export const maxChallengeCount = 32;

let token = sessionStorage.getItem("token");
// The latest challenges. It is null if the token itself is sent, and undefined until that is decided.
let challenges = isSecureContext ? undefined : null;
let isProxied = false;

export function isLocal({ hostname }) {
  return /^(localhost|127(\.\d+){3}|0\.0\.0\.0|\[::1?\])$/.test(hostname);
}

/** After a reload, a page that signs has only its last signature, which a restarted server refuses. */
export function hasToken() {
  return Boolean(token);
}

/** Keeps the token at most until the tab closes. */
export function storeToken(text) {
  token = text.trim();
  sessionStorage.clear();
}

/** Returns the token of a URL that ends in #token=TOKEN, or null. */
export function parseTokenFragment() {
  const text = new URLSearchParams(location.hash.slice(1)).get("token");
  return text && /^[!-~]+$/.test(text) ? text : null;
}

/** Stores the token of the URL, and removes it from the address bar. */
export function moveTokenFromURL() {
  if (parseTokenFragment()) {
    storeToken(parseTokenFragment());
    history.replaceState(null, "", location.pathname + location.search);
  }
}

/** Returns what parseTokenFragment reads, or "" without a token. */
export function formatTokenFragment() {
  return token ? `#${new URLSearchParams({ token })}` : "";
}

/**
 * Takes the Outstep-Challenge header, "ADDRESS NONCE", or null. The first one decides whether the page signs.
 * Only a proxy can lead to several servers. Otherwise one with another address is ignored, because it may be relayed.
 */
export function acceptChallenge(header) {
  const address = header?.split(" ")[0];
  if (challenges === undefined) {
    const url = header && URL.parse(`http://${address}`);
    isProxied = url && !(isLocal(url) && url.port === location.port);
    const isSigning = url && (location.protocol === "http:" || (isLocal(url) && isProxied));
    challenges = isSigning ? [header] : null;
  } else if (challenges && header && isProxied) {
    challenges = [...challenges.filter((other) => other !== header), header].slice(-maxChallengeCount);
  } else if (challenges?.[0].startsWith(`${address} `)) {
    challenges = [header];
  }
}

function encodeBase64(buffer) {
  return btoa(String.fromCharCode(...new Uint8Array(buffer)));
}

/** Returns an Authorization header with a signature of formatMessage(challenge) for each challenge. */
async function signChallenges(formatMessage) {
  const encoder = new TextEncoder();
  const key = await crypto.subtle.importKey("raw", encoder.encode(token), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const signatures = await Promise.all(challenges.toSorted().map(async (challenge) =>
    encodeBase64(await crypto.subtle.sign("HMAC", key, encoder.encode(formatMessage(challenge))))));
  const id = token.match(/^outstep_([0-9a-f]{16})_/)?.[1]; // of a token from outstep token create
  return `Outstep-Signature ${id ? `${id}:` : ""}${signatures.join(",")}`;
}

/** Returns the Authorization header, or null. It also saves what the next page load needs to build it. */
export async function buildAuthorization() {
  if (token && challenges === null) {
    sessionStorage.setItem("token", token);
    return `Bearer ${token}`;
  }
  if (token && challenges) {
    sessionStorage.setItem("authorization", await signChallenges((challenge) => `dashboard ${challenge}`));
  }
  return sessionStorage.getItem("authorization");
}

export async function buildReadHeaders() {
  const authorization = await buildAuthorization();
  return authorization ? { Authorization: authorization } : {};
}

/** Returns the headers of a new input. A signature then permits only that request, whose repetition adds nothing. */
export async function buildInputHeaders(path, body) {
  if (!token || !challenges) {
    return buildReadHeaders();
  }
  const digest = encodeBase64(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(body)));
  return {
    Authorization: await signChallenges((challenge) => `input ${challenge} /v1/${path} ${digest}`),
    "Outstep-Body-Digest": digest,
  };
}
