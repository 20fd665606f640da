// Line charts of samples over time.

import { svg } from './dom.js';
import { formatDuration } from './format.js';

const MIN_WINDOW_MS = 60_000;
const MAX_SAMPLE_GAP_MS = 5000;
const AXIS_MAXIMA_MS = [200, 400, 1000, 2000, 4000, 10_000, 20_000, 40_000, 120_000, 240_000, 600_000, 1_200_000];

function createScale(samples, series, { left, right, top, bottom }) {
  const endMs = samples.at(-1).timeMs;
  const windowMs = Math.max(MIN_WINDOW_MS, endMs - samples[0].timeMs);
  const peak = Math.max(...series.flatMap(({ getValue }) => samples.map((sample) => getValue(sample) ?? 0)));
  const maximum = AXIS_MAXIMA_MS.find((candidate) => candidate >= peak) ?? peak;
  return {
    windowMs,
    maximum,
    getX: (timeMs) => (right - ((endMs - timeMs) / windowMs) * (right - left)).toFixed(1),
    getY: (value) => (bottom - (value / maximum) * (bottom - top)).toFixed(1),
  };
}

/** An unknown value, or a time without samples, breaks the line. */
function createLine(samples, { className, getValue }, scale) {
  let previousMs = -Infinity;
  const commands = samples.map((sample) => {
    const value = getValue(sample);
    const command = sample.timeMs - previousMs > MAX_SAMPLE_GAP_MS ? 'M' : 'L';
    previousMs = value == null ? -Infinity : sample.timeMs;
    return value == null ? '' : `${command}${scale.getX(sample.timeMs)} ${scale.getY(value)}h0`;
  });
  return svg('path', { class: `line ${className}`, d: commands.join('') });
}

/** Draws durations. Each of `series` is `{className, getValue(sample)}`. */
export function createLagChart(samples, series) {
  const area = { left: 76, right: 792, top: 10, bottom: 176 };
  const scale = createScale(samples, series, area);
  const gridLines = [0, 0.5, 1].map((fraction) => {
    const y = scale.getY(fraction * scale.maximum);
    return [
      svg('line', { x1: area.left, x2: area.right, y1: y, y2: y }),
      svg('text', { x: area.left - 8, y, dy: 4, 'text-anchor': 'end' }, formatDuration(fraction * scale.maximum)),
    ];
  });
  return svg(
    'svg',
    { class: 'chart', viewBox: '0 0 800 200', role: 'img', 'aria-label': 'Replication lag over time' },
    gridLines,
    svg('text', { x: area.left, y: 195 }, `${formatDuration(scale.windowMs)} ago`),
    svg('text', { x: area.right, y: 195, 'text-anchor': 'end' }, 'now'),
    series.map((line) => createLine(samples, line, scale)),
  );
}

export function createSparkline(samples, series) {
  const scale = createScale(samples, series, { left: 2, right: 118, top: 2, bottom: 22 });
  return svg(
    'svg',
    { class: 'sparkline', viewBox: '0 0 120 24', 'aria-hidden': 'true' },
    series.map((line) => createLine(samples, line, scale)),
  );
}

export function createShareBar(fraction, tone) {
  return svg(
    'svg',
    { class: `share ${tone}`, 'aria-hidden': 'true' },
    svg('rect', { class: 'track', width: '100%', height: '100%', rx: 3 }),
    svg('rect', { width: `${(100 * fraction).toFixed(1)}%`, height: '100%', rx: 3 }),
  );
}
