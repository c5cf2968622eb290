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

/** `subject` identifies the button's row: updateChildren never gives a button another subject. */
export function createButton(label: string, subject: string | bigint, run: () => void): HTMLElement {
  const button = createElement("button", "", label);
  button.dataset.target = `${subject} ${label}`;
  button.onclick = run;
  return button;
}

export function setText(id: string, text: string): void {
  const element = getElement(id);
  if (element.textContent !== text) element.textContent = text;
}

// Keeps each node whose attributes, except the class, equal those of its successor.
function patchChildren(parent: Node, children: readonly Node[]): void {
  const previousChildren = [...parent.childNodes];
  for (const previous of previousChildren.slice(children.length)) previous.remove();
  children.forEach((child, index) => {
    const previous = previousChildren[index];
    if (previous instanceof HTMLElement && child instanceof HTMLElement) {
      previous.className = child.className;
      previous.onclick = child.onclick;
    }
    if (!previous) parent.appendChild(child);
    else if (previous.cloneNode().isEqualNode(child.cloneNode())) patchChildren(previous, [...child.childNodes]);
    else previous.replaceWith(child);
  });
}

const signatures = new Map<string, string>();

/** Updates the children if `signature` has changed. An unchanged button survives, also during a click. */
export function updateChildren(id: string, signature: string, createChildren: () => Node[]): void {
  if (signatures.get(id) === signature) return;
  signatures.set(id, signature);
  patchChildren(getElement(id), createChildren());
}

export function showToast(text: string, tone: Tone = ""): void {
  const toast = createElement("li", tone, text);
  toast.addEventListener("animationend", () => toast.remove());
  const toasts = getElement("toasts");
  toasts.append(toast);
  if (toasts.childElementCount > MAX_TOAST_COUNT) toasts.firstElementChild?.remove();
}

/** Shows `text` until a click on one of `buttons`. It replaces an earlier prompt with the same `key`. */
export function showPrompt(key: string, text: string, buttons: Record<string, () => void>): void {
  const prompts = getElement("prompts");
  const prompt = createElement("li", "", createElement("span", "", text));
  prompt.dataset.key = key;
  for (const [label, run] of Object.entries(buttons)) {
    prompt.append(createButton(label, key, () => (prompt.remove(), run())));
  }
  [...prompts.querySelectorAll("li")].find(({ dataset }) => dataset.key === key)?.remove();
  prompts.append(prompt);
}

export function getContext(canvas: HTMLCanvasElement): CanvasRenderingContext2D {
  const context = canvas.getContext("2d");
  if (!context) throw new Error("this browser has no 2D canvas");
  return context;
}
