/** What the page's server says about its city: GamePageOptions of src/operations/map/game_page.h. */
export interface Config {
  /** Never empty. */
  gateways: string[];
  /** Empty in a city without voice. */
  voiceServers: string[];
  /** Where a player gets a token; may be empty. */
  loginUrl: string;
  /** The server is `nimbara up` on this machine, which issues guest tokens and kills nodes. */
  isLocalDevelopment: boolean;
}

export async function fetchConfig(): Promise<Config> {
  const response = await fetch("config.json");
  if (!response.ok) throw new Error(`The city answered with the status ${response.status}`);
  const config = (await response.json()) as Config;
  const ownGateway = new URL("..", location.href).href.replace(/^http/, "ws");
  return { ...config, gateways: config.gateways.length > 0 ? config.gateways : [ownGateway] };
}
