// Maps key presses to shortcuts in any keyboard layout, and keeps them apart from the focused control's keys.

const CONTROL_SELECTOR = "button, a, summary";
const TEXT_SELECTOR = "input, textarea, select, [contenteditable]";

export function isInControl({ target }: Event): boolean {
  return target instanceof Element && target.closest(CONTROL_SELECTOR) !== null;
}

/** Returns false if `event` belongs to the browser, an input, or a focused button or link. */
export function isGameKey(event: KeyboardEvent): boolean {
  if ((event.target instanceof Element && event.target.closest(TEXT_SELECTOR)) || event.ctrlKey || event.metaKey || event.altKey) return false;
  return !(event.key === "Enter" && isInControl(event));
}

// A key that types no Latin letter, digit or slash has the name of its position on a US keyboard.
function getShortcutName({ key, code }: KeyboardEvent): string {
  if (/^[a-zA-Z0-9/]$/.test(key)) return key.toUpperCase();
  return /^(?:Key|Digit)(.)$/.exec(code)?.[1] ?? key;
}

/** Calls `listener` once per key press. `name` is, for example, "E", "1", "/" or "Enter". */
export function addShortcutListener(listener: (name: string, event: KeyboardEvent) => void): void {
  addEventListener("keydown", (event) => {
    if (isGameKey(event) && !event.repeat) listener(getShortcutName(event), event);
  });
}

/** Only Tab focuses a button or a link, so that Space and Enter never repeat a click. */
export function startFocusHandling(): void {
  const clearFocus = () => (document.activeElement as HTMLElement | null)?.blur();
  addEventListener("mousedown", (event) => {
    if (!isInControl(event)) return;
    event.preventDefault();
    clearFocus();
  });
  addEventListener("keydown", (event) => {
    if (event.key === "Escape") clearFocus();
    // The browser would click the focused button at each auto-repeat.
    if (event.key === "Enter" && event.repeat) event.preventDefault();
  });
}
