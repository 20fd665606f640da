// The day's finished and due payouts, against the bank's cut-off. The day and the cut-off are in the browser's time zone.

import { getJson } from './api.js';
import { createCard, createEmptyState, createTile } from './components.js';
import { html, svg, updateChildren } from './dom.js';
import { formatCount, formatDuration, formatShards } from './format.js';
import { pollWhileShown } from './store.js';

const CUT_OFF_STORAGE_KEY = 'payoutdb-cut-off';
const DEFAULT_CUT_OFF = '17:00';
/** The estimate uses the rate of about this many of the last milliseconds. */
const RATE_WINDOW_MS = 60_000;
const MIN_RANGE_MS = 60_000;

const formatClockTime = (timeMs) => new Date(timeMs).toTimeString().slice(0, 5);
const getTodayMs = (clockTime) => new Date().setHours(...clockTime.split(':').map(Number), 0, 0);
const parseSamples = (progress) => progress.samples.map((sample) => ({ ...sample, timeMs: Date.parse(sample.time) }));

/** The first request finds when the day's first payout was due, and the second has finer samples from then on. */
async function loadProgress() {
  const read = (sinceMs) => getJson('/v1/payout-progress', { since: new Date(sinceMs).toISOString() });
  const day = await read(getTodayMs('00:00'));
  const daySamples = parseSamples(day);
  const firstIndex = daySamples.findIndex((sample) => sample.finished_count + sample.due_count > 0);
  const lastIdleMs = Math.min(daySamples[firstIndex - 1]?.timeMs ?? 0, daySamples.at(-1).timeMs - MIN_RANGE_MS);
  const [samples, recent] = await Promise.all([
    lastIdleMs > daySamples[0].timeMs ? read(lastIdleMs).then(parseSamples) : daySamples,
    read(daySamples.at(-1).timeMs - RATE_WINDOW_MS).then(parseSamples),
  ]);
  return { ...day, samples, recent };
}

/** Returns when the due payouts are finished at the recent rate, or null if none has finished recently. */
function estimateFinishMs({ samples, recent }) {
  const [now, last] = [samples.at(-1), recent.at(-1)];
  const start = recent.findLast((sample) => sample.finished_count === 0);
  return last.finished_count === 0 ? null : now.timeMs + (now.due_count * (last.timeMs - start.timeMs)) / last.finished_count;
}

function createFinishTile(progress, cutOffMs) {
  const { timeMs, due_count } = progress.samples.at(-1);
  const cutOffText = `${formatDuration(Math.abs(cutOffMs - timeMs))} ${timeMs < cutOffMs ? 'until' : 'since'} the cut-off`;
  if (due_count === 0) return createTile('Expected finish', 'Nothing is due', 'good', cutOffText);
  const finishMs = estimateFinishMs(progress);
  if (finishMs === null) return createTile('Expected finish', 'No progress', 'danger', cutOffText);
  const value = finishMs < getTodayMs('24:00') ? formatClockTime(finishMs) : 'Not today';
  return createTile('Expected finish', value, finishMs > cutOffMs ? 'danger' : 'good', cutOffText);
}

/** Returns the lowest of 2, 4, 6, 8, 10, 20 and so on that is at least `count`. */
function getAxisMaximum(count) {
  const power = 10 ** Math.floor(Math.log10(Math.max(1, count)));
  return [1, 2, 4, 6, 8, 10].map((factor) => factor * power).find((candidate) => candidate >= Math.max(2, count));
}

function createChart(progress, cutOffMs, width) {
  const area = { left: 76, right: width - 20, top: 26, bottom: 176 };
  const { samples } = progress;
  const now = samples.at(-1);
  const [startMs, endMs] = [Math.min(samples[0].timeMs, cutOffMs), Math.max(now.timeMs, cutOffMs)];
  const getTotal = (sample) => sample.finished_count + sample.due_count;
  const maximum = getAxisMaximum(Math.max(...samples.map(getTotal)));
  const getX = (timeMs) => area.left + ((timeMs - startMs) / Math.max(1, endMs - startMs)) * (area.right - area.left);
  const getY = (count) => area.bottom - (count / maximum) * (area.bottom - area.top);
  const createLine = (className, points) =>
    svg('path', {
      class: `line ${className}`,
      d: `M${points.map(([timeMs, count]) => `${getX(timeMs).toFixed(1)} ${getY(count).toFixed(1)}`).join('L')}`,
    });
  const createText = (x, y, anchor, text) => svg('text', { x, y, 'text-anchor': anchor }, text);
  const finishMs = now.due_count > 0 ? estimateFinishMs(progress) : null;
  const shownFinishMs = Math.min(finishMs, endMs);
  const cutOffX = getX(cutOffMs);
  return svg(
    'svg',
    { class: 'chart unscaled', viewBox: `0 0 ${width} 200`, role: 'img', 'aria-label': "The day's payouts against the cut-off" },
    [0, maximum / 2, maximum].map((count) => [
      svg('line', { x1: area.left, x2: area.right, y1: getY(count), y2: getY(count) }),
      createText(area.left - 8, getY(count) + 4, 'end', formatCount(count)),
    ]),
    [0, 0.25, 0.5, 0.75, 1].map((fraction) => {
      const timeMs = startMs + fraction * (endMs - startMs);
      return createText(getX(timeMs), 195, 'middle', formatClockTime(timeMs));
    }),
    svg('path', { class: 'line dashed danger', d: `M${cutOffX} ${area.top - 4}V${area.bottom}` }),
    createText(cutOffX, area.top - 9, cutOffX > width / 2 ? 'end' : 'start', `Cut-off ${formatClockTime(cutOffMs)}`),
    createLine('info', samples.map((sample) => [sample.timeMs, getTotal(sample)])),
    createLine('good', samples.map((sample) => [sample.timeMs, sample.finished_count])),
    finishMs > now.timeMs &&
      createLine('dashed good', [
        [now.timeMs, now.finished_count],
        [shownFinishMs, now.finished_count + (now.due_count * (shownFinishMs - now.timeMs)) / (finishMs - now.timeMs)],
      ]),
  );
}

function createTiles(progress, cutOffMs) {
  const { finished_count, due_count } = progress.samples.at(-1);
  const completeSinceMs = Date.parse(progress.complete_since);
  const isWholeDay = completeSinceMs <= getTodayMs('00:00');
  return [
    createTile('Finished today', finished_count, 'good', 'At the bank or cancelled', !isWholeDay && `, counted since ${formatClockTime(completeSinceMs)}`),
    createTile('Due', due_count, due_count > 0 ? 'info' : 'neutral', 'Released, and not known to be at the bank'),
    createTile('Held', progress.held_count, 'neutral', 'For an approval, or for any date'),
    createFinishTile(progress, cutOffMs),
  ];
}

export function mountProgress(container) {
  const [tiles, chart] = [html('div.tiles'), html('div', createEmptyState('Loading…'))];
  const value = localStorage.getItem(CUT_OFF_STORAGE_KEY) || DEFAULT_CUT_OFF;
  const input = html('input', { type: 'time', value, onchange: () => localStorage.setItem(CUT_OFF_STORAGE_KEY, input.value) });
  const legend = [
    html('span.legend.badge.good', 'finished'),
    html('span.legend.badge.info', 'finished or due'),
    html('label.legend.cut-off', 'Cut-off ', input),
  ];
  container.append(tiles, createCard("The day's progress", legend, chart));
  pollWhileShown(chart, loadProgress, (progress, error) => {
    const cutOffMs = getTodayMs(input.value || DEFAULT_CUT_OFF);
    const missingShards = progress?.unavailable_shards ?? [];
    updateChildren(tiles, progress && createTiles(progress, cutOffMs));
    updateChildren(
      chart,
      html('p.error', error?.message, missingShards.length > 0 && `These counts leave out the unavailable ${formatShards(missingShards)}.`),
      progress && createChart(progress, cutOffMs, chart.clientWidth),
    );
  });
}
