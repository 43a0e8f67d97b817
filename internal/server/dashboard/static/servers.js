// Moves the page to another server. The content security policy confines its requests to its own.

import { formatTokenFragment, isLocal } from "./credentials.js";
import { createElement, getElement, updateChildren } from "./dom.js";
import { saveViewInURL } from "./view.js";

// The URLs of this page on the other ready servers.
let alternatives = [];

function buildURL({ address }) {
  return URL.parse(`${location.protocol}//${address}`);
}

/** Takes in the cluster's health, and leaves a server that is being decommissioned. */
export function followServers({ servers, server_id: ownID }) {
  const own = servers.find(({ id }) => id === ownID);
  // Behind a proxy or tunnel the cluster's addresses may name unrelated hosts, which would get the token.
  const isDirect = own && buildURL(own)?.host === location.host;
  alternatives = servers
    .filter((server) => isDirect && server !== own && server.state === "active" && server.ready)
    .map(buildURL)
    .filter((url) => url && isLocal(url) === isLocal(location));
  if (alternatives.length > 0 && own.state !== "active") {
    openServer(alternatives[0].origin);
  }
}

/** The page cannot tell whether another server is up, so after a failure the user chooses. */
export function renderAlternatives(isVisible) {
  getElement("alternatives").hidden = !isVisible || alternatives.length === 0;
  updateChildren("alternative-servers", ...alternatives.map((url) =>
    createElement("button", { name: "server", value: url.origin }, url.host)));
}

/** A tunnel can have the same loopback address as the server, so there the next page asks for the token. */
export function openServer(origin) {
  saveViewInURL();
  location.replace(`${origin}/${location.search}${isLocal(location) ? "" : formatTokenFragment()}`);
}
