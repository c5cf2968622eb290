// A tab of the play page loses its unnamed guest after a visit of ?name=Zoë. --control visits a URL without a name.
import { IS_CONTROL, expectEqual } from "../../harness/index.js";
import { PlayCity } from "../../harness/pages.js";

const { page } = await (await PlayCity.start()).openGuestPage();
async function readGuestName(navigate) {
  const [request] = await Promise.all([page.waitForRequest(/\/guest\?/), navigate()]);
  return new URL(request.url()).searchParams.get("name");
}
const expectedName = await readGuestName(() => page.reload());
await readGuestName(() => page.goto(`${page.url()}?${IS_CONTROL ? "unused" : "name"}=Zoë`));
expectEqual("the guest's name after going back", await readGuestName(() => page.goBack()), expectedName);
