// The token, and the Authorization header that the page derives from it.
//
// Any local user can listen on a loopback port once its server has exited. So a server that the page reaches directly
// over loopback HTTP gets a signature of its challenge, which no later process accepts, and never the token. The token
// then stays out of sessionStorage too, which a page of the port's next owner could read.

let token = sessionStorage.getItem("token");
// The server's latest challenge. It is null if the token itself is sent, and undefined until that is decided.
let challenge = location.protocol === "http:" && isSecureContext ? undefined : null;

export function isLocal({ hostname }) {
  return /^(localhost|127(\.\d+){3}|0\.0\.0\.0|\[::1?\])$/.test(hostname);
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
 * A later one with another address is ignored, because it may be relayed from a server on another port.
 */
export function acceptChallenge(header) {
  const getAddress = (text) => text?.split(" ")[0];
  if (challenge === undefined) {
    const url = URL.parse(`http://${getAddress(header)}`);
    challenge = url && isLocal(url) && url.port === location.port ? header : null;
  } else if (challenge && getAddress(header) === getAddress(challenge)) {
    challenge = header;
  }
}

async function signChallenge() {
  const [secret, message] = [token, `dashboard ${challenge}`].map((text) => new TextEncoder().encode(text));
  const key = await crypto.subtle.importKey("raw", secret, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return btoa(String.fromCharCode(...new Uint8Array(await crypto.subtle.sign("HMAC", key, message))));
}

/** Returns the Authorization header, or null. It also saves what the next page load needs to build it. */
export async function buildAuthorization() {
  if (token && challenge === null) {
    sessionStorage.setItem("token", token);
    return `Bearer ${token}`;
  }
  if (token && challenge) {
    sessionStorage.setItem("authorization", `Outstep-Signature ${await signChallenge()}`);
  }
  return sessionStorage.getItem("authorization");
}
