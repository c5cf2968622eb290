// Confirms the first source of the transfer's preview. `values` are further arguments of the endpoint `return`.
export async function confirmReturn(cluster, account, transfer, values = {}) {
  const { as_of_sequence, sources: [{ from, item, quantity, amount }] } = await cluster.requireApi(`trace?account=${account}&transfer=${transfer}`);
  const goods = { from: `id:${from.id}`, item: item && `id:${item.id}`, quantity, amount };
  return cluster.callApi("return", { account, transfer, as_of_sequence, ...goods, reason: "theft", ...values });
}
