// Text always enters the page as text nodes.

export type Tone = "good" | "failure" | "muted" | "";

const MAX_TOAST_COUNT = 4;

export function getElement<Type extends HTMLElement = HTMLElement>(id: string): Type {
  return document.getElementById(id) as Type;
}

export function createElement(tag: string, className: string, ...children: (Node | string)[]) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

let firstClickTarget = "";

/**
 * `subject` identifies the button's row. Rows may move during a double click, so its later clicks
 * count only on the button of the first.
 */
export function createButton(label: string, subject: string | bigint, run: () => void): HTMLElement {
  const button = createElement("button", "", label);
  const target = `${subject} ${label}`;
  button.addEventListener("click", ({ detail: clickCount }) => {
    if (clickCount <= 1) firstClickTarget = target;
    if (firstClickTarget === target) run();
  });
  return button;
}

export function setText(id: string, text: string): void {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

const signatures = new Map<string, string>();

/** Rebuilds the children only if `signature` has changed, so that a button survives its click. */
export function updateChildren(id: string, signature: string, createChildren: () => Node[]): void {
  if (signatures.get(id) === signature) return;
  signatures.set(id, signature);
  getElement(id).replaceChildren(...createChildren());
}

export function showToast(text: string, tone: Tone = ""): void {
  const toast = createElement("li", tone, text);
  toast.addEventListener("animationend", () => toast.remove());
  const toasts = getElement("toasts");
  toasts.append(toast);
  if (toasts.childElementCount > MAX_TOAST_COUNT) toasts.firstElementChild?.remove();
}

export function getContext(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  const context = canvas.getContext("2d");
  if (!context) throw new Error("this browser has no 2D canvas");
  return context;
}
