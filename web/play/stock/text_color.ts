/** Returns a light CSS color that depends only on `text`. */
export function getTextColor(text: string): string {
  const hue = [...text].reduce((sum, character) => sum + 137 * character.charCodeAt(0), 0) % 360;
  return `hsl(${hue} 75% 70%)`;
}
