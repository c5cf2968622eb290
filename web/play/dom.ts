// Text always enters the page as text nodes.
import type { Tone } from "@nimbara/client/game";

const MAX_TOAST_COUNT = 4;

export const IS_TOUCH_SCREEN = matchMedia("(pointer: coarse)").matches;

export function getElement<Type extends HTMLElement = HTMLElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

export function createNode(tag: string, className: string, ...children: (Node | string)[]): HTMLElement {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function setText(id: string, text: string): void {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

export function showToast(text: string, tone: Tone = ""): void {
  const toast = createNode("li", tone, text);
  toast.addEventListener("animationend", () => toast.remove());
  const toasts = getElement("toasts");
  toasts.append(toast);
  if (toasts.childElementCount > MAX_TOAST_COUNT) toasts.firstElementChild?.remove();
}

/** Shows `text` until a click on one of `buttons`. It replaces an earlier prompt with the same `key`. */
export function showPrompt(key: string, text: string, buttons: Record<string, () => unknown>): HTMLElement {
  const prompts = getElement("prompts");
  const prompt = createNode("li", "", createNode("span", "", text));
  prompt.dataset.key = key;
  for (const [label, run] of Object.entries(buttons)) {
    prompt.append(Object.assign(createNode("button", "", label), { onclick: () => void (prompt.remove(), run()) }));
  }
  [...prompts.querySelectorAll("li")].find(({ dataset }) => dataset.key === key)?.remove();
  return prompts.appendChild(prompt);
}

export function getContext(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  const context = canvas.getContext("2d");
  if (!context) throw new Error("this browser has no 2D canvas");
  return context;
}
