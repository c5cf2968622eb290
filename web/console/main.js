// Logs the staff member in, and shows the page that the URL's fragment names.

import { fetchJson, isTokenReplaced, loadToken, pollServer, removeToken, saveToken, session } from "./api.js";
import { createElement, setChildren } from "./dom.js";
import { forgetNames, makeRoute } from "./format.js";
import { showHealthPage, updateHealthIndicator } from "./health_page.js";
import { showEventsPage, showLogPage, showPlayersPage, showSearchPage } from "./list_pages.js";
import { showMapPage } from "./map_page.js";
import { showObjectPage } from "./object_page.js";
import { createOperationButton } from "./operations.js";
import { showReplayPage } from "./replay_page.js";
import { showSpectatePage } from "./spectate_page.js";

const pages = new Map(Object.entries({
  map: showMapPage,
  players: showPlayersPage,
  search: showSearchPage,
  object: showObjectPage,
  spectate: showSpectatePage,
  replay: showReplayPage,
  events: showEventsPage,
  log: showLogPage,
  health: showHealthPage,
}));

const getElement = (id) => document.getElementById(id);
let sessionController = null; // Aborts at the logout.
let pageController = null;
let loginCount = 0;

async function showPage() {
  pageController?.abort();
  forgetNames();
  const { signal } = (pageController = new AbortController());
  const url = new URL(location.hash.slice(1), location.origin);
  const name = pages.has(url.pathname.slice(1)) ? url.pathname.slice(1) : "map";
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === `#/${name}` ? "page" : null;
  const main = document.querySelector("main");
  try {
    await pages.get(name)(main, Object.fromEntries(url.searchParams), signal);
  } catch (error) {
    if (!signal.aborted) setChildren(main, createElement("div.page", createElement("p.failure", error.message)));
  }
}

function closeApplication() {
  sessionController?.abort();
  pageController?.abort();
  sessionController = null;
  document.querySelector("main").replaceChildren();
  document.querySelector("dialog")?.remove();
  getElement("application").hidden = true;
}

function showLogin(message = "") {
  closeApplication();
  getElement("login").hidden = false;
  getElement("login").querySelector("[role=alert]").textContent = message;
}

function showApplication() {
  sessionController?.abort();
  sessionController = new AbortController();
  getElement("login").hidden = true;
  getElement("application").hidden = false;
  getElement("world-name").textContent = session.world.name;
  getElement("member-name").textContent = session.name;
  getElement("member-role").textContent = session.role;
  setChildren(getElement("global-actions"), createOperationButton("Announce…", "announce"));
  pollServer(sessionController.signal, 5000, updateHealthIndicator);
  showPage();
}

async function startSession() {
  const linkToken = location.hash.match(/^#token=(\w+)$/)?.[1];
  if (linkToken) {
    saveToken(linkToken);
    history.replaceState(null, "", "#/map");
  }
  // No page or dialog of the previous member may send a request with the new token.
  closeApplication();
  const loginNumber = ++loginCount;
  if (!loadToken()) return showLogin();
  try {
    const description = { ...(await fetchJson("session")), world: await fetchJson("world") };
    if (loginNumber !== loginCount) return;
    Object.assign(session, description);
    showApplication();
  } catch (error) {
    if (loginNumber === loginCount) showLogin(error.message);
  }
}

function endSession(message) {
  removeToken();
  loadToken();
  showLogin(message);
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  saveToken(event.target.elements.token.value);
  event.target.reset();
  startSession();
});
getElement("search").addEventListener("submit", (event) => {
  event.preventDefault();
  const text = event.target.elements.text.value.trim();
  location.hash = text ? makeRoute("search", { text }) : "#/players";
});
getElement("logout").addEventListener("click", () => endSession());
addEventListener("unauthenticated", (event) => endSession(event.detail.message));
addEventListener("storage", () => isTokenReplaced() && startSession());
addEventListener("hashchange", () => (sessionController && !location.hash.startsWith("#token=") ? showPage() : startSession()));
startSession();
