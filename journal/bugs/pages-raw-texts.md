# The pages showed JSON, "Failed to fetch" and outdated hints

- **Found by** a model tester in a browser.
- **Symptom.** Also "WASD Drive" for a passenger, and "Not sent" after the city was back.
- **Cause.** Values went through `JSON.stringify`, and the browser's errors were shown as they were. The hint did not
  check the seat, and nothing removed the refusal of the key K.
- **Fix.** Tables are written as `name: value`, network errors name the server, the hint follows the driver, and the
  refusal goes once the city answers.
- **Tests.** `play_page_misleads_player.js`, `console_pages_mislead_staff.js`.
- **Cost.** The chat box keeps its past lines, also one that was not sent.
