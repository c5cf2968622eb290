/** Requests a resource of src/operations/map/play_site.h. Throws an Error with the launcher's message. */
export async function requestLauncher<Response>(
  method: "GET" | "POST",
  path: string,
  query: Record<string, string>,
): Promise<Response> {
  const response = await fetch(`${path}?${new URLSearchParams(query).toString()}`, { method }).catch(() => {
    throw new Error("The page can't reach `nimbara up`");
  });
  if (!response.ok) throw new Error(await response.text());
  return (await response.json()) as Response;
}
