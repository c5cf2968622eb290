// A player of the play page sends a chat line and leaves the page before the result has arrived. The page's logout is lost, so the
// character stays online, and keeps its slot, for 45 s. --control leaves without the chat line.
import { IS_CONTROL, expectEqual, pollCondition, sleep, waitUntil } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const city = await PlayCity.start();
const watcher = await city.connectClient("watcher");
for (let round = 0; round < 5; ++round) {
  const { page } = await city.openGuestPage(`guest${round}`);
  await waitUntil("the watcher sees the guest", () => watcher.objects.size === 2);
  await sleep(1000);
  await page.evaluate((sendsChat) => {
    globalThis.document.getElementById("chat-input").value = sendsChat ? "bye" : "";
    globalThis.document.getElementById("chat-form").requestSubmit();
    globalThis.location.href = "about:blank";
  }, !IS_CONTROL);
  expectEqual("whether the character is offline 10 s after the page has ended", await pollCondition(() => watcher.objects.size === 1, 10_000), true);
}
