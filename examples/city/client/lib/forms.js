// A module in a subdirectory is a library: the page runs only the scripts directly in client/.

/**
 * Returns a submit listener that passes the form's values to `send`, and empties the form once that has succeeded.
 * @param {(values: Record<string, string>, buttonValue: string) => Promise<unknown>} send
 * @returns {(event: SubmitEvent) => Promise<void>}
 */
export function handleForm(send) {
  return async (event) => {
    const form = /** @type {HTMLFormElement} */ (event.target);
    const values = Object.fromEntries([...new FormData(form)].map(([name, value]) => [name, String(value)]));
    await send(values, event.submitter?.getAttribute("value") ?? "");
    form.reset();
  };
}
