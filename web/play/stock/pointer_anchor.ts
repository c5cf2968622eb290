// Keeps the element under the pointer at its position, so that a repeated click hits the same row.
// Its row and everything above it in its column keep their heights until the pointer moves elsewhere.
// Its card does not shrink. A scrolled card keeps its scroll range, since the browser would clamp its scroll position.

const heightLocks = new Map<Element, Animation>();
let minHeightLocks: Animation[] = [];
let hoveredPath: EventTarget[] = [];

function listElementsAbove(target: Element): Element[] {
  const parent = target.parentElement;
  if (!parent?.closest(".column")) return [];
  const siblings = [...parent.children];
  const isBlock = target.matches(".card, .items, .items > li");
  return [...(isBlock ? siblings.slice(0, siblings.indexOf(target)) : []), ...listElementsAbove(parent)];
}

// An animation changes no attribute, so no rendering removes it.
function lockHeight(element: Element): Animation {
  const height = getComputedStyle(element).height;
  return element.animate({ minHeight: height, maxHeight: height }, { fill: "forwards" });
}

// Lets `elements` grow but not shrink, and releases those of the previous call.
function lockMinHeights(elements: readonly (Element | null)[]): void {
  const previousLocks = minHeightLocks;
  minHeightLocks = elements.flatMap(
    (element) => element?.animate({ minHeight: getComputedStyle(element).height }, { fill: "forwards" }) ?? [],
  );
  for (const lock of previousLocks) lock.cancel();
}

export function startPointerAnchor(): void {
  document.addEventListener("pointerover", (event) => {
    hoveredPath = event.composedPath();
    const target = event.target as Element;
    const row = target.closest(".items > li");
    const elements = new Set([...listElementsAbove(target), ...(row ? [row] : [])]);
    const card = target.closest(".card");
    if (card?.scrollTop) elements.add(card);
    for (const element of elements) {
      if (!heightLocks.has(element)) heightLocks.set(element, lockHeight(element));
    }
    const list = target.closest(".items");
    lockMinHeights(list ? [list, card] : []);
    for (const [element, lock] of heightLocks) {
      if (elements.has(element)) continue;
      lock.cancel();
      heightLocks.delete(element);
    }
  });
}

/** Returns the index of the child of the element `listId` that the pointer or the latest touch is on, or -1. */
export function findHoveredIndex(listId: string): number {
  return [...(document.getElementById(listId)?.children ?? [])].findIndex((row) => hoveredPath.includes(row));
}
