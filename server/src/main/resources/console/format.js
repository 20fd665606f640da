// Formats numbers, money and times. Money is a BigInt of minor units, never a float.

const fractionDigitsByCurrency = await (await fetch('/console/currencies.json')).json();

export const formatCount = (count) => (count == null ? 'unknown' : count.toLocaleString('en-US'));
export const formatNoun = (count, noun, plural = `${noun}s`) => `${formatCount(count)} ${count === 1 ? noun : plural}`;
export const formatLabel = (label) => label.replace('sign_off', 'sign-off').replaceAll('_', ' ');
export const capitalize = (text) => text[0].toUpperCase() + text.slice(1);
export const formatDateTime = (time) => `${time.slice(0, 10)} ${time.slice(11, 19)} UTC`;
export const formatTimeOfDay = (epochMs) => new Date(epochMs).toISOString().slice(11, 23);
export const sumBy = (items, getValue) => items.reduce((sum, item) => sum + (getValue(item) ?? 0), 0);

export function formatDuration(durationMs) {
  if (durationMs == null) return 'unknown';
  if (durationMs < 1000) return `${Math.round(durationMs)} ms`;
  if (durationMs < 60_000) return `${(durationMs / 1000).toFixed(1)} s`;
  const seconds = Math.floor(durationMs / 1000);
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min${seconds % 60 > 0 ? ` ${seconds % 60} s` : ''}`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

export function formatShards(shards) {
  const listed = shards.slice(0, 8).join(', ') + (shards.length > 8 ? ` and ${shards.length - 8} more` : '');
  return `${shards.length === 1 ? 'shard' : 'shards'} ${listed}`;
}

/** Returns an amount in major units, such as `2,150.75`. */
function formatDecimal(amountMinor, currency) {
  const fractionDigits = fractionDigitsByCurrency[currency];
  const unit = 10n ** BigInt(fractionDigits);
  const whole = (BigInt(amountMinor) / unit).toLocaleString('en-US');
  const fraction = (BigInt(amountMinor) % unit).toString().padStart(fractionDigits, '0');
  return fractionDigits === 0 ? whole : `${whole}.${fraction}`;
}

/** A bank's receipt may have any currency code, and a negative amount. */
export function formatMoney(amountMinor, currency) {
  return fractionDigitsByCurrency[currency] >= 0 && amountMinor >= 0
    ? `${formatDecimal(amountMinor, currency)} ${currency}`
    : `${formatCount(amountMinor)} minor units of ${currency}`;
}

/** Sums the API's totals to one text for each currency. It reads `amount`, because JSON.parse rounds `amount_minor`. */
export function formatAmounts(totals) {
  const sums = new Map();
  for (const { currency, amount } of totals) {
    sums.set(currency, (sums.get(currency) ?? 0n) + BigInt(amount.replace('.', '')));
  }
  return [...sums.keys()].sort().map((currency) => formatMoney(sums.get(currency), currency));
}

/** Returns, for example, `3 payouts (18.50 USD)`. */
export function formatTotals(totals) {
  const count = formatNoun(
    sumBy(totals, (total) => total.count),
    'payout',
  );
  return totals.length > 0 ? `${count} (${formatAmounts(totals).join(', ')})` : count;
}

/** As `formatTotals`, but the amounts leave out `superseded`, a part of `totals`, so that they count each wage once. */
export function formatWageTotals(totals, superseded) {
  if (superseded.length === 0) return formatTotals(totals);
  const [count, supersededCount] = [totals, superseded].map((part) => sumBy(part, (total) => total.count));
  const amounts = formatAmounts([...totals, ...superseded.map((total) => ({ ...total, amount: `-${total.amount}` }))]);
  return `${formatNoun(count, 'payout')} (${amounts.join(', ')}, not counting ${formatCount(supersededCount)} superseded)`;
}
